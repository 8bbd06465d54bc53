# Deleted tables exceeded `backup.max-entries`, and then blocked every backup

**Found by.** The independent test of backups.

**Symptom.** Three deletions left 60 entries under a limit of 30.

**Cause.** Only backups checked the limit.

**Fix.** A deletion checks it too, unless there is no backup or deleted table, so that a table of any size can be deleted. Purging the oldest deleted table instead would have destroyed data unasked.

**Test.** `BackupTest.countsDeletedTablesAgainstTheEntryLimit`.

**Cost.** DeleteTable can be refused.
