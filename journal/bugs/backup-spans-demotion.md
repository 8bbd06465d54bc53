# A backup that was pending at a demotion saved other rows

**Found by.** A reading of replication, confirmed by a test.

**Symptom.** A former primary rejoined while its backup waited for a flush. The backup became ready, although the rejoin had replaced rows that were acknowledged before the backup's start.

**Cause.** Only the creation of a backup checked that the table was not `COPYING`.

**Fix.** The record that makes a table `COPYING` removes its pending backups, as the purge of a table does. Their callers get `NOT_FOUND`.

**Test.** `RejoinTest.abortsABackupThatIsPendingAtTheDemotion`.

**Cost.** Such a backup must be repeated.
