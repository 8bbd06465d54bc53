# A large deferred batch failed unrelated writes

**Found by.** An independent test, as a lead; shown in the simulation only.

**Symptom.** While a batch of 90,000 entries was deferred, 40 entries of small calls for other rows got `UNAVAILABLE`.

**Cause.** The batch filled the hold buffer. When it returned to its destination's buffer, that had ended its allowance for small calls beside a large one.

**Fix.** Deferred writes no longer count against other held requests, small deferred calls have a reserve, and a returning large call restores the allowance.

**Test.** `LargeBatchTest.failsNoSmallWriteBesideADeferredBatch`.

**Cost.** Reasoned. The hold buffer's worst case grows by an eighth of its limit.
