# A sum of doubles that overflowed stopped a rollup

**Found by.** An independent check of rollups, on real processes.

**Symptom.** One series had two samples of `Double.MAX_VALUE` in one interval. Its shard computed no later interval for any series, and a coarser rollup had no summary at all.

**Cause.** The guarded query protected only sums of integers. For doubles it had the same `SUM` as the vectorized one, which fails at an overflow.

**Fix.** The guarded query sums the doubles from 2^950 apart, divided by 2^64, so neither part overflows. If their total does, the summary has no `sum`, as for integers. An infinite sample still gives an infinite sum.

**Test.** `RollupTest.omitsOnlyTheSumOfDoublesThatOverflows`.

**Cost.** Reasoned: the guarded query decodes each double four times for its sums. With samples from 2^950, its sum is rounded in two parts. A coarser summary has no sum if a finer one has none, even if its own would fit.
