# After a power loss and two lost disks, a recovery waited for an operator

**Found by.** The simulation; the independent test of the log reproduced it.

**Symptom.** All nodes ran, two with empty disks, and no range served: "no replica is known to be complete".

**Cause.** A restarted NameNode lists only reported replicas, and a DataNode without its replica counted as silent. A lost disk looked like a late one.

**Fix.** A log file's first sync stores its DataNodes in an attribute of the file. The sealer asks all three, and counts a response without a replica. Simulation and chaos no longer set `datanode.trust-unverified-replicas`.

**Open.** If one of the two other hosts does not respond at all, the seal still waits, until a DataNode runs at its address or the operator trusts the replica. Accepting one recorded length would end that wait, but the mutant `UNVERIFIED_QUORUM=1` shows that one rolled-back disk then loses writes.

**Test.** `ReplicaLossTest.sealsFromOneRebootedReplicaOnceTheOtherNodesReportTheirLoss` and `LoneReplicaIT.sealsFromOneRebootedReplicaOnceTheOtherNodesReturnEmpty`. `ReplicaLossTest.sealsFromOneRebootedReplicaWhileTheOtherHostsStayDown` is expected to fail.

**Cost.** Reasoned: one more NameNode write for each log file, and a new attribute with a version.
