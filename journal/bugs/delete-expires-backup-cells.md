# A time-range delete removed other cells from a pending backup

**Found by.** The independent test of the [fix for compactions](pending-backup-loses-expiring-cells.md).

**Symptom.** Under a rule with a max-age and versions, the restored table lacked cells that had expired between the backup's start and an unrelated delete in their column.

**Cause.** Such a delete applies the rule at its own time, which was after the time at which the restore ends that rule.

**Fix.** A read applies no rule past its end, also for a delete.

**Test.** `BackupTest.keepsCellsThatExpireBeforeATimeRangeDeleteWhileItIsPending`.

**Cost.** None.
