# The output of a killed CSV export could import as complete

**Found by.** The independent test of the command line.

**Symptom.** 2,303 of 20,000 rows were imported with exit code 0.

**Cause.** A buffer could end exactly at a line's end.

**Fix.** Every write but the last has at most 4,096 bytes, which a pipe takes atomically, and does not end with a line feed.

**Test.** `ExportFileTest.onlyTheLastWriteEndsALine`.

**Cost.** Twice as many system calls.
