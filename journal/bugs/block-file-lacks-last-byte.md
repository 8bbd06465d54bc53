# A finalized replica that lacked its last byte dropped an acknowledged batch

**Found by.** The independent follow-up test of the log.

**Symptom.** After a roll that the NameNode missed and a power loss, 1 of 2,046 acknowledged rows was missing.

**Cause.** The DataNode inferred a truncation from the count of checksums, which misses the loss of 1 to 511 bytes.

**Fix.** That inference is gone: see [the general case](finalized-replica-truncated.md).

**Test.** `ReplicaFenceIT.reportsTheWrittenLengthOfTruncatedFinalizedReplicasAfterAReboot` removes one byte.

**Cost.** None beyond that case.
