# An operator's compaction blocked backups, undeletes and log repairs

**Found by.** A reading of the code; the simulation shows it.

**Symptom.** A backup stayed pending until `admin compact` had ended, which can take hours.

**Cause.** A server ran the requested flushes and compactions on one thread.

**Fix.** Each kind has its own thread.

**Test.** `BackupTest.completesDuringAnOperatorsCompaction`.

**Cost.** One thread.
