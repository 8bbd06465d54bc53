# Two truncated, rebooted replicas overruled a late, intact third

**Found by.** A reading of the code; the independent test of the log reproduced it.

**Symptom.** 93 of 100 acknowledged rows were missing without an error.

**Cause.** A reboot erases the noted lengths, and after 6 s the sealer took the longer of two replicas, with nothing to show that either was complete.

**Fix.** A DataNode fsyncs the length of each sync to a file of its own before it acknowledges. Two replicas seal a log only if one reaches both recorded lengths. Always waiting for three was rejected, because every power loss with one dead host would need an operator. Syncing the record concurrently with the bytes was rejected too: after a power loss it could be ahead of an intact replica. [Two disks that roll back with their records](two-recent-disk-images.md) later made it necessary to wait for three after all.

**Test.** `ReplicaLossTest.waitsWithoutTimeoutForTheIntactReplicaBesideTwoTruncatedRebootedOnes`, and the mutant `NO_RECORDED_LENGTH`.

**Cost.** Reasoned: each sync waits for one more small synchronous write on each DataNode. A new stored file, with a version. Open files of earlier versions have no record, and need all three DataNodes after a reboot.
