# After a power loss, one unreadable replica blocks the seal

**Found by.** An independent check.

**Symptom.** All hosts return from a power loss. One DataNode has a failed volume, or gets EIO from its segment files. The ranges of the logs that were open on it served no read, although three replicas were intact. The verdict suggested `declare-lost`, which refuses because the node responds.

**Cause.** `ReplicaLossCheck` and `ReplicaSet.findReplica` answered the fence with a plain error. `FenceRound` counted an error as a silent host, and `SealedLength` needs four responses after a reboot.

**Fix.** Those two errors set `SegmentResponse.is_replica_unreadable`, and the sealer counts the response like that of an empty disk: model L's noticed damage. It fences nothing, and the seal still needs two undamaged replicas. `accept-loss` still takes the replica for one that may return.

**Tests.** `UnreadableReplicaTest`, and `DataNodeChangesIT.startsWithAFailedVolumeAndReportsNoLossOfItsReplicas` for the response of a real DataNode.

**Cost.** An unreadable disk counts among the two damaged ones that a seal tolerates.

**Left.** A log that is written as HDFS files still waits. So does an error that begins after the DataNode has loaded the replica, until the node restarts: it may be transient, like a lack of file descriptors.
