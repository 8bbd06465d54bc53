# A broken rack link left a NameNode with two DataNodes active

**Found by.** The independent check of the [fix for a broken link](namenodes-replace-each-other.md), which made the outage last.

**Symptom.** With four workers in three racks, up to all ranges stopped until the link between the NameNodes' racks was repaired.

**Cause.** The standby replaced its silent peer, although only two DataNodes reached it. The restarted peer could not ask it for its count. It asked the DataNodes whether their disk counters had stalled, but could not see those on the other side, and so needed three quarters of them.

**Fix.** The JournalNodes relay each NameNode's count of heartbeating DataNodes, and the rule of the direct probe applies to those counts. It requires strictly more DataNodes, so a lasting fault cannot make it cycle. It replaces the question to the DataNodes, which also mistook safe mode for a fault. A standby with fewer than three DataNodes no longer replaces a silent peer by itself.

**Test.** `HdfsMetadataFaultsIT.replacesAnUnreachableNameNodeThatServesNoDataNode` and `ActivePeerProbeTest.prefersAtMostOneOfTwoNameNodes`. `HdfsMetadataFaultsIT.keepsASilentNameNodeIfOnlyTwoDataNodesReachTheStandby` covers the condition of three DataNodes.

**Cost.** Reasoned: one more call a second from each NameNode to each JournalNode. With fewer than three DataNodes, a silent NameNode is replaced after `lock.session-timeout`.
