# `import` read the year 91 as 2091

**Found by.** A [check of earlier fixes](../measurements/checks-of-fixes.md).

**Symptom.** With `--timestamp-format M/d/yy`, a sample of `3/1/91` was stored in 2091, where it hides newer ones and never expires in time.

**Cause.** Java's patterns `yy`, `uu` and `YY` count from 2000. The first fix omitted `YY`, the week-based year.

**Fix.** They count from 1950. The years 50 to 69 are refused as before 1970, and not stored a century late. The base does not follow the clock, so a repeated import writes the same cells.

**Test.** `SampleImportTest.readsTwoDigitYearFrom1950To2049`, which failed before.

**Cost.** A year from 2050 needs four digits.
