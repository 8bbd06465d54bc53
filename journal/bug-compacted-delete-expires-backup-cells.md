# A time-range delete and a compaction remove other cells from a pending backup

**Found by.** The independent test of the [fix for later deletes](bug-delete-expires-backup-cells.md).

**Symptom.** Under a rule with a max-age and versions, the restored table lacks a column's cells that expired between the backup's start and a delete of other timestamps.

**Cause.** A compaction of the source table applies the rule at the delete's time. The limit for a pending backup covers only the compaction's own time.

**Open.** No fix has been tried yet. A commit could name the latest delete time that it applied, and wait for the backup as it does for its own time. Limiting that time in the compaction would return collected versions to the source table.

**Test.** `BackupTest.keepsThoseCellsIfACompactionFollowsTheDelete`, expected to fail.
