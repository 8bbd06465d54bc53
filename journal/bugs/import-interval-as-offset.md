# `import` read the end of an interval as an offset

**Found by.** An independent check of 97f906be.

**Symptom.** `01.03.2025 08:00-08:15` was stored at 16:15 UTC, with exit code 0, and `--time-zone` was ignored.

**Cause.** The default formats accept an offset down to -18:00 after any time.

**Fix.** Without a pattern, the suffix is refused if no region uses that offset. It is also refused if both ends have the form `HH:mm` without a `T`, and `--time-zone` does not confirm the offset. The first fix accepted an end before the start without that option, so a file with only overnight intervals, such as `22:00-06:00`, was still misread.

**Test.** `SampleImportTest.refusesAnIntervalThatResemblesAnOffset`, and `readsANegativeOffset` for the forms that must remain.

**Cost.** `2025-03-01 02:00-05:00` now needs `--time-zone` or a pattern. So does `06:00-01:00`, which the test of accepted forms had without an option.
