# Retired servers still counted in the clock quorum

**Found by.** The second independent test of operations.

**Symptom.** After three of six servers were retired, a rolling restart stopped all reads of a table with a max-age rule, under a `healthy` verdict.

**Cause.** A drained and stopped server counted as missing for `clock.absence-timeout`. The verdict had no evidence about the time.

**Fix.** The record that fences a drained server also lowers the expected count. The verdict has the causes `no_cluster_time`, which also covers a restart of the whole cluster, and `retention_lag`.

**Test.** `UnconfirmedTimeTest.confirmsTheTimeWithoutRetiredServers`, `VerdictBuilderTest.reportsAMissingOrLaggingTime`.

**Cost.** Reasoned: while a drained server restarts, the quorum is a majority of the others.
