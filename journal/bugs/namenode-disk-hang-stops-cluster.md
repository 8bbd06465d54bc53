# A hung disk under the active NameNode stopped the cluster

**Found by.** The second independent test of the core.

**Symptom.** From the next roll of the edit log, no range served while the disk hung, and the standby never took over.

**Cause.** The roll writes `seen_txid` under the namespace lock. The process kept its ZooKeeper session, and its HTTP port answered the standby.

**Fix.** The call of [the standby's probe](namenode-cut-off-from-workers.md) needs that lock. The standby takes over after two timeouts of a peer that had answered as the active one, if it reaches a journal quorum in between. The predecessor exits even if its last message blocks.

**Test.** `HdfsMetadataFaultsIT.replacesANameNodeThatHangsOnItsDisk`.

**Cost.** Reasoned: HDFS stalls for about 10 s first. Any operation that locks the namespace for twice `lock.session-timeout` now causes a failover.
