# A CSV export that was truncated after a space or a quote imported with an altered value

**Found by.** The independent test of the command line.

**Symptom.** `pipe 5" wide` was stored as `pipe 5`.

**Cause.** The truncated field needs other quoting, so the file was not recognized as an export.

**Fix.** An unterminated last record is left out of that comparison.

**Test.** `ExportRoundTripTest.refusesCsvExportTruncatedAtASpaceOrAQuote`.

**Cost.** None.
