# A time-range delete and a compaction removed other cells from a pending backup

**Found by.** The independent test of the [fix for later deletes](delete-expires-backup-cells.md).

**Symptom.** Under a rule with a max-age and versions, the restored table lacked a column's cells that expired between the backup's start and a delete of other timestamps.

**Cause.** A compaction of the source table applies the rule at the delete's time. The limit for a pending backup covered only the compaction's own time.

**Fix.** A compaction's time includes that of each delete that it applied. If it is after a pending backup's start, the owner discards the output and only merges the files. If the owner does not know the backup yet, the commit waits. Limiting the delete's time instead would return collected versions to the source table.

**Test.** `BackupTest.keepsThoseCellsIfACompactionFollowsTheDelete`.

**Cost.** Such a compaction runs twice and frees no removed cells, also for `admin compact`.
