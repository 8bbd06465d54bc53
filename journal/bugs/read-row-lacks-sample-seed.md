# `readRow` sampled too few large rows

**Found by.** The independent check of the [fix for row samples](row-sample-drawn-twice.md).

**Symptom.** `FroeClient.readRow` with `row_sample_filter=0.5` returned 137 of 600 rows over 1 MiB.

**Cause.** It sent no `sample_seed`, so the owner drew one for each request. A selected large row is requested again on another connection, and had to pass twice.

**Fix.** `readRow` with a filter sends a seed, like `PageScanner`, the only other source of filtered reads.

**Test.** `RowSampleFilterTest.selectsALargeRowWithTheRequestedProbability`.

**Cost.** Reasoned: 9 bytes in the request of a filtered `readRow`.
