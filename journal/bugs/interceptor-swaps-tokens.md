# The token interceptor swapped the tokens of equal entries in a retry

**Found by.** The independent test of [the order of batch entries](batch-entries-reordered.md).

**Symptom.** A batch deleted a row, wrote it and deleted it again. After one connection reset the call succeeded, and the row kept the value.

**Cause.** The retry gave the first delete's token, which had been applied, to the last.

**Fix.** Equal entries get their tokens in the original order.

**Test.** `IdempotencyTokenInterceptorTest.retryOfWholeRequestKeepsAllTokens`, which had accepted any order.

**Cost.** None.
