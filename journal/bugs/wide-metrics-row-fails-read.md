# Prometheus got no answer for one series of a wide row

**Found by.** A tester of the clients, with a real Prometheus.

**Symptom.** A host with 128 processors, scraped every 15 s, has 5.9 million samples in a day's row. A remote read of one of its series over 12 hours got 400, "exceeds the readable limit", which Prometheus shows as an empty result with a warning.

**Cause.** The owner filtered columns only by the metric's name. The matchers on column labels were applied after it had returned the whole row.

**Fix.** After such a refusal, `WideRowReader` lists the selected columns with one cell each, and then scans 16 at a time. Sending the matchers to the owner was rejected: a label can be in the row key or the qualifier, and a selector that matches most columns would still fail.

**Test.** `MetricStoreTest.readsSeriesOfARowThatExceedsTheLimitOfARead`. On real processes, the tester's query of one day now returns its 5,760 samples in 0.6 s.

**Cost.** Reasoned: none for a read that worked. One that meets such a row starts again, and its scans run in turn. A row of which 16 columns exceed the limit still fails.
