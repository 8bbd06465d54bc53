# `import` stored a line of unknown units as a sample

**Found by.** The independent test of the command line.

**Symptom.** `id,local time,cfs,NTU` became a row.

**Cause.** Only the first key column was checked for text above times.

**Fix.** A line with text above any column of times, or with different texts above several columns of numbers, is refused. So is one whose key is a label such as `unit`, which the test of this fix found.

**Test.** `CsvLayoutTest.refusesAFileWithTwoReadings`.

**Cost.** Those files need `--data-line`.
