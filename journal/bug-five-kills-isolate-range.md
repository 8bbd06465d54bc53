# Five unrelated kills during one range's recovery close it for 5 minutes

**Found by.** The independent check of the promises.

**Symptom.** The range misses the 60 s of P4.

**Cause.** A kill cannot be told from an exhausted heap, so the range may be what ends its owners.

**Open.** The isolation [now ends by itself](bug-partitions-isolate-range.md). A retry within 60 s would let a harmful range end a server every minute. Untried: reporting the exit code through the exit notice.

**Test.** `WorkIsolationTest.healsWithinTheLimitAfterFiveUnrelatedKills`, expected to fail.
