# A row sample selected too few costly rows

**Found by.** The independent test of the clients.

**Symptom.** With values of 20 KB and a regular expression, `row_sample_filter=0.5` returned 22% of the rows of point reads.

**Cause.** Each attempt at a row drew again. Only a selected row is costly enough to be read again on another thread, so it had to pass twice. By reading, the same held for a large row that a scan leaves to its next page, and for the predicate of a conditional write.

**Fix.** The decision is a hash of the row's key and a seed, which is the same in all attempts and pages of a request.

**Test.** `RowSampleFilterTest`. Its point reads fail without the fix; its scans also passed before.

**Cost.** Reasoned: one hash for each sampled row, and one optional field in the requests of a filtered scan.
