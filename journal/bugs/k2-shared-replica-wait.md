# A shared timeout let two truncated replicas seal a log within 1.4 s

**Found by.** A reading of the code; the independent test of the log reproduced it.

**Symptom.** 50 of 100 rows were missing, although the intact replica responded within the documented 6 s.

**Cause.** Files share one wait for their third replica, and another log's seal had used it up. Its end counted as proof.

**Fix.** The seal now [waits for the third](two-recent-disk-images.md). The shared wait stays only as a margin for replicas that the operator trusts, and no promise depends on it.

**Test.** `ReplicaLossTest.waitsWithoutTimeoutForTheIntactReplicaBesideTwoTruncatedRebootedOnes` and `needsAllThreeReplicasThatHaveNoRecordedLength`.

**Cost.** None beyond that case.
