# An outdated catalog started, and deleted the files of a table that it lacked

**Found by.** A reading of the takeover; shown by the independent test of backups.

**Symptom.** With a stalled mirror, an old copy of `/catalog` became active and deleted a flushed file.

**Cause.** The mirror is the evidence of the catalog's end, and a table could be written while the mirror lacked it.

**Fix.** [No range serves before the mirror has its assignment](restore-loses-assigned-range.md), so the existing check refuses every catalog that lacks one. A catalog that passes lacks only flushes and compactions, whose inputs still exist.

**Test.** `CatalogRestoreTest.newTermPublishesAnInheritedAssignmentOnlyAfterTheMirrorHasIt`, with `TruncatedCatalogTest`.

The original case now ends at the table's creation, which waits for the mirror; its adapted copy repairs the mirror at that point.

**Cost.** None of its own.
