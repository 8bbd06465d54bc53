# When HDFS was full, nothing could be deleted

**Found by.** The second independent test of the core.

**Symptom.** With 150 MB left on each DataNode, `table purge` succeeded and freed nothing.

**Cause.** Each deletion waits for a new file of the catalog's mirror, which needed room for a 256 MB data block on three DataNodes.

**Fix.** Snapshots and mirror files have blocks of 4 MB. That alone failed, because a DataNode wants 1 GB beyond each block. `SmallBlockVolumePolicy` waives that margin for small blocks. A takeover still needs room for a new log file.

**Test.** `ReplicaFenceIT.writesACatalogFileWithoutRoomForADataBlock`.

**Cost.** Reasoned: a new pipeline and an fsync for each 4 MB of a snapshot.
