# A stalled disk under a NameNode on a host of its own stopped HDFS

**Found by.** A fault test on separate machines.

**Symptom.** HDFS accepted no change for the whole fault, and the standby did not take over.

**Cause.** Such a NameNode also syncs each edit to its own disk. The sync holds no namespace lock, so [the standby's probe](namenode-disk-hang-stops-cluster.md) was answered until the next roll of the edit log.

**Fix.** For such a peer, the probe also makes a call whose response waits for a sync. Dropping the local copy was rejected, because it is one more copy of the edits.

**Test.** `HdfsMetadataFaultsIT.replacesANameNodeWhoseLocalEditLogStalls`.

**Cost.** Reasoned: one edit a second. In that layout, JournalNodes that answer but stall all edits for twice `lock.session-timeout` also cause a failover.
