# A new active NameNode counts healthy DataNodes as dead

**Found by.** The run on 400 servers.

**Symptom.** 3.3 s after a failover without a fault, the new active NameNode declared 80 of 220 DataNodes dead. After a rack's loss it named two outside that rack, which made one rack look like several.

**Cause.** `CorrelatedFailureMonitor` measured only the heartbeats that the NameNode had handled. After a failover these wait with the calls of every client. The counts were reset only if no node at all had a recent heartbeat. That the 80 were queued is an inference from the times; it was not reproduced on separate processes.

**Fix.** From its second check without a heartbeat, the monitor probes the DataNode's RPC port itself. A node whose process reacts is not silent. A dead, paused or unreachable one is declared after the same 3 s. A reset at the transition was rejected: the 3 s had begun after it.

**Test.** `CorrelatedFailureMonitorTest.countsOnlyNodesThatAlsoMissTheirProbesAsSilent`.

**Cost.** One connection for each late node and check. DataNodes that answer probes but send no heartbeats are left to HDFS's own timeout.
