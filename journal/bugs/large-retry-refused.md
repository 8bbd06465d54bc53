# The numbered retry of a very large batch is partly refused as overload

**Found by.** An independent test, as a lead; shown on real processes that shared three cores.

**Symptom.** In three retries of an applied batch of 80,000 entries, 406 to 44,003 entries got `UNAVAILABLE`. They were not applied again, and may be repeated.

**Cause.** The comparisons outlast the attempts' expiry. The rejected entries then exceed the hold buffer, or find their destination's buffer filled by their own call.

**Open.** In one attempt, expired entries kept their admission, as deferred ones do. Two of three retries of 80,000 entries still had entries with `UNAVAILABLE`, so it was not kept. First attempts may be refused too, so the cause may not be limited to the comparisons.

**Test.** `LargeBatchTest.acceptsLoneRetryWhoseAttemptsExpire`, expected to fail.
