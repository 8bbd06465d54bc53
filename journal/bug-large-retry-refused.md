# The numbered retry of a very large batch is partly refused as overload

**Found by.** An independent test, as a lead; shown on real processes that shared three cores.

**Symptom.** In three retries of an applied batch of 80,000 entries, 406 to 44,003 entries got `UNAVAILABLE`. They were not applied again, and may be repeated.

**Cause.** The comparisons outlast the attempts' expiry. The rejected entries then exceed the hold buffer, or find their destination's buffer filled by their own call.

**Open.** No fix has been tried yet. Expired entries could keep their admission, as deferred ones do.

**Test.** `LargeBatchTest.acceptsLoneRetryWhoseAttemptsExpire`, expected to fail.
