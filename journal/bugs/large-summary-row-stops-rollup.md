# Deleting one series stopped a rollup for good

**Found by.** An independent check of rollups.

**Symptom.** A device with a year of hourly samples of 45 metrics was deleted, on a server of 256 MB. The rollup stayed `FAILING`, kept that device's summaries, and computed no late sample.

**Cause.** To find obsolete summaries, `SummaryWriter` read whole rows, and this one exceeded the limit of a read. Only a large source divided the span.

**Fix.** It reads at most 1,024 cells of a row at once, and continues after the last one.

**Test.** `RollupTest.deletesARowOfSummariesThatExceedsTheLimitOfARead`.

**Cost.** Reasoned: one more local read for each 1,024 stored summaries in a row's changed span.
