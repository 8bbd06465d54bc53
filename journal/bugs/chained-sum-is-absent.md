# A coarse sum was absent if one finer sum overflowed

**Found by.** A reading of rollups, confirmed by a test.

**Symptom.** One device's integers of an hour exceeded 64 bits, and another's negative ones brought the site's sum back into range. The site's summary had no sum.

**Cause.** A summary stored no sum that overflows, and a rollup of a rollup reads only summaries.

**Fix.** A rollup of integers has a seventh family, `wide_sum`, with 128 bits for each sum that `sum` cannot hold. A coarser rollup that meets a summary without a sum repeats its chunk in the guarded form, which reads both.

**Rejected.** 16 bytes in `sum` would fail users' queries with `TO_INT64`. A deletion of the wide sum with each summary would add a tombstone to each.

**Test.** `RollupTest.keepsACoarseSumThatFitsAlthoughAFinerOneOverflows` and `addsWideSumsOfBothSignsAndDeletesThoseThatFitAgain`.

**Cost.** Reasoned: each chunk of integers scans its stored summaries a second time, for wide sums that it must delete. A rollup of integers from an earlier build of cluster version 6 lacks the family, and must be created again.
