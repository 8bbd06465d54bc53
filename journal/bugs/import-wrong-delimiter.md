# `import` selected the wrong delimiter for a valid file

**Found by.** The independent test of the command line.

**Symptom.** With 100 or more rows such as `meter-0,t=20;h=40;p=900`, no cell was right, and the exit code was 0.

**Cause.** Each delimiter was scored on 100 records from its own header, so both tied, and more fields won.

**Fix.** `DelimiterChoice` takes the earliest header that fits the records below it. A later one wins only if the earlier one does not fit its line, or if it alone names the key. If both are plausible, the file is refused. Trailing delimiters no longer count against a row. The test of this fix found that a title with a comma still hid the real header; that file is now refused too.

**Test.** `CsvLayoutTest.selectsTheSameDelimiterForAnyRowCount` and `refusesAFileWithTwoReadings`.

**Cost.** Some files now need `--delimiter`.
