# The verdict does not name a DataNode's failed volume

**Found by.** The work on [a seal that waits for such a volume](failed-volume-blocks-seal.md).

**Symptom.** A DataNode runs with a failed volume that it tolerates. Unless a seal waits for it, the verdict shows only the replicas that were lost with it, and nothing once HDFS has restored them.

**Cause.** The coordinator builds `HdfsStatus` from the NameNode's list of DataNodes, which has no count of failed volumes.

**Open.** No fix was tried, because it changes the protocol: the verdict needs a new cause, and the coordinator another source for that count.

**Test.** `DataNodeChangesIT.namesADataNodeWithAFailedVolumeInTheStatus`, expected to fail.
