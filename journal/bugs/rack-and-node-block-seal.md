# The loss of one of three racks and of another DataNode blocks a seal

**Found by.** The [design of the log service](../decisions/log-service.md#what-three-of-four-costs).

**Symptom.** The ranges of a failed server stay closed until one of three absent DataNodes returns. No write is lost.

**Cause.** With three racks, one has two of a segment's four replicas, so the fault can leave one replica.

**No seal from that replica is safe.** The other three can have acknowledged a write that it lacks, and `SegmentLogTest.neverSealsFromALoneReplicaWhichMayLag` has that case. With four racks the same fault leaves two replicas.

**Test.** `SegmentLogTest.sealsWithoutOneOfThreeRacksAndAnotherNode`, expected to fail.
