# One failed volume kept a DataNode with several from starting

**Found by.** The independent test of operations, by reading.

**Symptom.** The DataNode exited at its start, although `dfs.datanode.failed.volumes.tolerated` allowed the failure.

**Cause.** Froe's lock and rollback check ran on every directory before HDFS's own check, and any error was fatal.

**Fix.** `DataDirectories` removes up to that many inaccessible directories from the configuration, so HDFS cannot use one that has missed the rollback check. A node with a failed volume reports no replica as lost, since the volume may return. A directory that is accessible, but whose lock or counter fails, still stops the start with its name.

**Test.** `DataNodeChangesIT.startsWithAFailedVolumeAndReportsNoLossOfItsReplicas`.

**Cost.** A seal that needs all three responses waits until the volume is repaired or removed from the settings. A volume that failed before the start shows in the node's log, and not in HDFS's metrics.
