# A coarse sum is absent if one finer sum overflows

**Found by.** A reading of rollups, confirmed by a test.

**Symptom.** One device's integers of an hour exceed 64 bits, and another's negative ones bring the site's sum back into range. The site's summary has no sum. Its other values are right.

**Cause.** A summary stores no sum that overflows, and a rollup of a rollup reads only summaries.

**Open,** and untried. The finer rollup would have to store the wide sum in a seventh family, because readers expect 8 bytes in each of the six.

**Test.** `RollupTest.keepsACoarseSumThatFitsAlthoughAFinerOneOverflows`, expected to fail.
