# `catalog restore` lost the writes of a range that had just been assigned

**Found by.** A reading of the mirror's design; shown by the independent test of backups.

**Symptom.** After a move, 1,000 acknowledged rows were lost by the restore, and a deleted row returned. The verdict was `healthy` while the mirror was stalled.

**Cause.** The mirror lagged by half a second, or without bound after a failure. Without the assignment, nothing says to which range an epoch's edits belong.

**Fix.** The coordinator publishes an assignment or a schema only when the mirror has it, also one that it inherits from an earlier term. Such a write starts at once, and another attempt starts every 150 ms, plus 0.1 s for each megabyte, so that a stalled DataNode does not hold a recovery. A stalled mirror is `catalog_stalled` in the verdict, and then no range is closed for a move, a split or a merge.

A second log for the mirror would be faster, but each takeover would have to seal it. Markers in file names would only report the loss.

The coordinators' local copies still lag by a second. That matters only if the catalog and the mirror are both lost, and the restore lists what it loses then.

**Test.** `CatalogRestoreTest.keepsAWriteThatDirectlyFollowsAnAssignment`, `newTermPublishesAnInheritedAssignmentOnlyAfterTheMirrorHasIt` and `oneHungMirrorWriteDoesNotDelayARecovery`.

The original case now ends at its first write, which waits for the mirror; its adapted copy repairs the mirror at that point.

**Cost.** Each assignment, and so each heal and move, waits for one small HDFS file. While the mirror cannot be written, nothing is assigned.
