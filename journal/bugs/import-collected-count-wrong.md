# The import summary miscounted the cells that a max-versions rule hides

**Found by.** The independent test of the command line.

**Symptom.** A backfill below newer versions reported 0, and a repeated sample reported 2.

**Cause.** The count ignored the table's versions, and took repeats for versions.

**Fix.** Where either can matter, the import reads the rows back without values, and counts the distinct cells that are missing. The test of this fix found that a row too large to read then failed a complete import; the count is now null instead.

**Test.** `HiddenCellCounterTest`.

**Cost.** One more pass and a read of the rows, for timestamped cells in a max-versions family. The warning follows the writes.
