# The correction of clocks that were behind deleted backups at once

**Found by.** The independent test of backups.

**Symptom.** Two backups with 7 and 14 days to live were gone seconds after the correction.

**Cause.** An expiry was checked against the cluster's time, although the recorded retention time had already passed it.

**Fix.** Creation, update, import and restore are refused while the cluster's time is over a minute behind the retention time. Adding the difference was rejected, because the caller's clock may be right.

**Test.** `BackupTest.refusesAnExpiryFromClocksThatAreBehind`.

**Cost.** After clocks were ahead for a while, these calls fail for as long again, or until `admin accept-time --confirm`.
