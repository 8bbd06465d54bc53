# A deleted table with an isolated range could be neither released nor undeleted

**Found by.** The independent test of backups.

**Symptom.** `admin release` did not find the table, and the undelete timed out.

**Cause.** An undelete waits for the flush of every range, and the release saw only visible tables.

**Fix.** The release also selects deleted tables of that name, and the undelete fails at once with that advice.

**Test.** `WorkIsolationTest.undeletesATableAfterTheReleaseOfItsIsolatedRange`.

**Cost.** None.
