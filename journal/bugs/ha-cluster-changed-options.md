# An HA cluster never served again after a NameNode's port had changed

**Found by.** The independent tests of operations and of the command line.

**Symptom.** After `cluster down` and `cluster up --servers 4`, every election failed with `Mismatched address stored in ZK`.

**Cause.** ZooKeeper kept the address of the last active NameNode, and Hadoop refuses to fence one that is not configured.

**Fix.** Before each failover controller starts, such a record is deleted. The JournalNodes are the fence, so it protects nothing.

**Test.** `HdfsMetadataFaultsIT.electsANameNodeAfterTheLastActiveOneHasChangedItsPort`.

**Cost.** None.
