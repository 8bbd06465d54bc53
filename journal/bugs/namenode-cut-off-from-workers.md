# An active NameNode that was cut off from the workers was never replaced

**Found by.** The second independent test of the core.

**Symptom.** Its host still reached the other control hosts. After 18.5 s every range stopped, for as long as the partition lasted.

**Cause.** A failover depended only on what the standby and ZooKeeper saw of that host.

**Fix.** The standby compares the heartbeats that both NameNodes get (`ActivePeerProbe`). It takes over if, for 7 s, the active one hears fewer than three DataNodes or fewer than half as many, while it hears three itself and reaches a journal quorum. Both cannot meet that condition at once.

**Test.** `HdfsMetadataFaultsIT.replacesANameNodeThatNoDataNodeReaches`.

**Cost.** Reasoned: one list of the DataNodes each second on each NameNode. With more than two NameNodes, only ZooKeeper decides, as before.
