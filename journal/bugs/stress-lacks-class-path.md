# `froe stress` and the fault `extreme-requests` could not start their clients

**Found by.** A run of `froe chaos --ha`.

**Symptom.** `ClassNotFoundException: ExtremeLoad`, reported as a cluster failure.

**Cause.** The child process got the daemons' class path, which omits `lib/tools`. Maven's tests have no such directory.

**Fix.** It gets the whole class path.

**Test.** `ExtremeLoadTest`.

**Cost.** None.
