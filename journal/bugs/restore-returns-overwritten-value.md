# After a coordinator outage, a restore returned overwritten values

**Found by.** The independent test of the [fix for later deletes](delete-expires-backup-cells.md), which introduced it.

**Symptom.** Under an intersection rule, a version had been collected and its successor deleted, during an outage of 90 s. A later backup restored the collected version.

**Cause.** Each delete's time was limited to the end of its rule, which [precedes the backup by the retention lag](backup-records-unconfirmed-time.md).

**Fix.** The limit is the backup's start, and applies only to the rule change of a restore.

**Test.** `BackupTest.restoresNoVersionThatWasCollectedBeforeADeleteDuringACoordinatorOutage`.

**Cost.** One optional field in a table's schema.
