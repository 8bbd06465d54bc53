# A write with an evicted token applied twice after the clocks stepped back

**Found by.** An independent check of token eviction, by reading, and then on real processes. No release had it.

**Symptom.** With `token.memory-fraction=0.0005`, 122 batches each added 1 to a sum. All clocks then stepped back by 30 s, and each batch was repeated with its tokens. The sum was 193. Without the step, the evicted tokens were refused and the sum was right.

**Cause.** Eviction raised the horizon of API tokens. [An earlier fix](token-horizon-in-future.md) lowers that horizon whenever it is in the future, on the assumption that each token below it was kept for its whole window. With eviction the horizon could be 10 s old, so a step of over 10 s removed it.

**Fix.** Eviction leaves the horizon alone. It replaces the tokens of each minute by one marker with their latest creation time. A marker is a standalone token, so it is flushed, merged and expired as they would have been, and needs no new format.

A second horizon that is never lowered was rejected by reasoning: one eviction under clocks that are a year ahead would refuse every token for a year. Markers refuse only the minutes that had evictions.

**Test.** `RangeTokenTest.appliesNoEvictedTokenAgainAfterTheClockStepsBack` and `acceptsNewTokensAfterAnEvictionUnderClocksThatWereAhead`.

**Cost.** Reasoned: one more lookup for each new API token, and about 20 markers for each range that evicts. If the clients' clocks step back too, their new tokens are refused until they have passed the evicted times again.
