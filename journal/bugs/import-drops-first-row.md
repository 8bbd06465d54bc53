# `import` dropped a first row, as a header or as units

**Found by.** The independent test of the command line.

**Symptom.** A row with `1 Mar 2025` became the header, and the row `unit,C` was skipped.

**Cause.** The detection knew no month names, and skipped a line with a key even in a column named `key`.

**Fix.** Month names count as dates, and such a line is refused with `--data-line`.

**Test.** `CsvLayoutTest.refusesAFileWithTwoReadings`.

**Cost.** Those files need an option.
