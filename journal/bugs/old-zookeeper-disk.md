# After ZooKeeper had restarted from older disks, a hung NameNode was not replaced

**Found by.** The second independent test of operations.

**Symptom.** Writes stopped for over 89 s, although the standby ran.

**Cause.** The standby's failover controller kept offering a session that had seen a later transaction, which the servers refuse. Its supervisor noticed only an empty ZooKeeper.

**Fix.** The supervisor replaces a controller that stays disconnected for 5 s in which ZooKeeper answers the supervisor.

**Test.** `HdfsMetadataFaultsIT.replacesAPausedNameNodeAfterARollbackOfZooKeeper`.

**Cost.** None.
