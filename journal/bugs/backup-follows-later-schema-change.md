# A family drop or a stricter rule removed earlier writes from a backup that was being created

**Found by.** The independent test of backups.

**Symptom.** The backup became READY with 0 of 1,800 cells in one family, and 600 in another.

**Cause.** A backup takes its table's schema and files at the end of its flush.

**Fix.** While a table has a pending backup, drops, rule changes and its purge are refused, and its deletion keeps it until the backup is ready, whatever the retention. Keeping the old schema would not have sufficed, because flushes and compactions apply the new one.

**Test.** `BackupTest.refusesToRemoveCellsOrThePurgeOfTheTableWhileItIsPending`.

**Cost.** Those calls fail for the duration of one flush.
