# A CSV export that has lost whole lines imports as complete

**Found by.** A reading of the export formats.

**Symptom.** After `head`, or a full disk that ends the output exactly at a line's end, `import` exits with 0.

**Cause.** Such a file has the bytes of a complete export of fewer rows.

**Open.** Detection needs a mark in the file. Three were considered and not built, because each breaks programs that read exports: a final count or empty line is a row to them, a different last terminator confuses parsers that detect it from the first line, and a quoted last row misleads `cut` and `awk`. JSON Lines exports have a row count.

**Test.** `ExportRoundTripTest.refusesCsvExportWithoutItsLastLine`, expected to fail.
