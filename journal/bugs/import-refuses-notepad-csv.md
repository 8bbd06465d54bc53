# `import` refused a Windows file without a final newline

**Found by.** The independent test of the command line.

**Symptom.** Exit code 2 for a handwritten file that 0.1.0 read.

**Cause.** An export was recognized only by its header, quoting and CRLF.

**Fix.** Its keys must also ascend. A file that meets all of that has the bytes of a truncated export, and is still refused, with the option that decides.

**Test.** `CsvLayoutTest.readsAWindowsFileWithoutAFinalTerminatorThatCannotBeAnExport`.

**Cost.** None.
