# A partly applied DropRowRange reported NOT_FOUND

**Found by.** The independent test of backups and schema changes.

**Symptom.** A table was deleted during a drop. The drop returned `NOT_FOUND`, and the undeleted table lacked rows.

**Cause.** `RowDropper` exempted that code from its conversion to `UNKNOWN`, from before tables could be undeleted.

**Fix.** The exemption is removed.

**Test.** `RecreatedTableTest.reportsUnknownOutcomeOfDropWhoseTableIsDeletedMidway`.

**Cost.** None.
