# Applied writes ended with CANCELLED, which means "not applied"

**Found by.** The follow-up to the independent tests.

**Symptom.** Among 3,000 large reads on a slow link, about half of the ReadModifyWriteRow and MutateRows calls were applied and ended with `CANCELLED`.

**Cause.** `UnsentResponseLimiter` reset the oldest stalled calls, whatever their method.

**Fix.** A write whose response is discarded ends with `UNKNOWN`, which no client retries; see [the reset at a deadline](node-scan-truncated-at-timeout.md). Exempting writes was rejected, because their unread responses would have no bound.

**Test.** `ResetReplacerTest.reportsADiscardedResponse`.

**Cost.** None of its own.
