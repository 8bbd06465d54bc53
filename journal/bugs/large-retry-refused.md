# The numbered retry of a very large batch is partly refused as overload

**Found by.** An independent test, as a lead; shown on real processes that shared three cores.

**Symptom.** In three retries of an applied batch of 80,000 entries, 406 to 44,003 entries got `UNAVAILABLE`. They were not applied again, and may be repeated.

**Cause.** The comparisons outlast the attempts' expiry. The rejected entries then exceed the hold buffer, or find their destination's buffer filled by their own call.

**Fix.** An entry of a numbered retry that its owner has rejected keeps its admission, as a deferred one does: it has the deferred writes' part of the hold buffer, and returns to its destination's buffer without a check. A refusal of new entries no longer includes the admitted ones that are dispatched with them.

An earlier attempt did so only for expired entries, and two of three retries of 80,000 entries still had failures. Covering every backoff still left 6,433 failures in one of three, for rows that were reserved, presumably by the comparisons of the expired attempt. Those entries now keep their admission too.

**Test.** `LargeBatchTest.acceptsLoneRetryWhoseAttemptsExpire`, which failed before. On real processes with four cores, nine of nine retries of 80,000 entries then succeeded, in 1.6 to 3.6 s. No test covers the reserved rows.

**Cost.** Reasoned: such retries can fill the part of the hold buffer for deferred writes. Small calls have a reserve beside it.
