# `log dump` exited with 0 although a log file was missing

**Found by.** The independent test of the operator's tools.

**Symptom.** After a file in the middle of a log was deleted, the output lacked its edits, without an error.

**Cause.** The command printed the listed files and did not check their numbers.

**Fix.** It prints every file, and then exits with 1 and names the first missing number.

**Test.** `LogCommandTest.printsEveryFileAndFailsIfTheNumbersHaveAGap`, and the same case on real processes.

**Cost.** None. The command does not read the catalog, so a missing first file looks like a trim, and a missing last one like the log's end.
