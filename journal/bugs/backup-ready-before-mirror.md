# A complete backup was empty after a restore of the catalog

**Found by.** The independent test of the operator's tools; the export by the independent check of the first fix.

**Symptom.** The mirror stalled during a backup's flush. `backup create` printed `READY`, and the table's rows were deleted. After `catalog restore`, with `keeps_all_edits: true`, the backup was pending again, and completed with 0 of 900 rows. An imported backup could vanish in the same way.

**Cause.** Changes are answered once the mirror has them. A long backup's completion is learned from a query instead, and an import did not wait either.

**Fix.** GetBackup, the list of backups and an export wait until the mirror has every completion, which a new coordinator knows after its first write of the mirror. An import waits like any change. Showing such a backup as pending was rejected, because a successor does not know which completions the mirror lacks. The first fix exempted the export, since its copy is complete. That was wrong: the restored catalog took the backup again with the same start time, and `backup export --verify` then replaced an export of 600 rows by an empty one.

**Test.** `BackupTest`: `isReportedCompleteOnlyWhenTheMirrorHasThat` and `confirmsAnImportOnlyWhenTheMirrorHasIt`.

**Cost.** Reasoned: while a stalled mirror lacks a completion, or after a takeover during a stall, those queries, an export and the list of deleted tables get `UNAVAILABLE`.
