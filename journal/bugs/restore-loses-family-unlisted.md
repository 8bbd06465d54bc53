# `catalog restore` lost a confirmed family and its writes, and reported no loss

**Found by.** A reading of the mirror's design; shown by the independent test of backups.

**Symptom.** 0 of 1,000 rows remained, with `keeps_all_edits: true`.

**Cause.** A change was confirmed after one second even without the mirror, and the restore compared only epochs.

**Fix.** A change is [published and confirmed only after the mirror has it](restore-loses-assigned-range.md). After 5 s of a stall, new changes are refused before they suspend a table. If the mirror is damaged too, the restore lists logs that have writes to an unknown family, and keeps copies of them.

**Test.** `CatalogRestoreTest.confirmsAFamilyOnlyWhenTheMirrorHasIt` and `reportsTheWritesToAFamilyThatADamagedMirrorLacks`.

**Cost.** A table stays suspended for one more file write during a change, and for the whole stall if that begins during the change.
