# A forward jump out of a regression hid unexpired cells

**Found by.** An independent check of wrong clocks.

**Symptom.** All clocks stepped back by 5 minutes, and then to 2 hours ahead. Under a max-age of an hour, reads omitted a cell that was 20 s old.

**Cause.** The coordinator took each step that ended a regression wholly for its correction.

**Fix.** It adds up the steps from the start of a regression, and records what remains at its end.

A coordinator that starts during a regression still takes the whole step for a correction. It cannot tell an excess from the length of an outage, as with any jump while no coordinator runs.

**Test.** `RetentionTimeTest.hidesNoCellAfterTheCorrectionOfARegressionOvershoots`.

**Cost.** None.
