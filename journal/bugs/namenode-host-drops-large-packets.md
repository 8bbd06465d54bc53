# A NameNode whose host dropped only full-size packets was not replaced

**Found by.** The independent check of the [fix for such a link](mtu-fault-repeats-failovers.md). It also showed before that fix.

**Symptom.** The active NameNode's host dropped its outgoing packets of over 1,400 bytes, and a server then crashed. No range served 75 s later. No loss was seen.

**Cause.** The standby's probe and the heartbeats fit into smaller packets, so nothing suspected the NameNode. Listings and block locations do not, and their calls timed out.

**Fix.** Each second, each NameNode has every JournalNode echo 10,000 bytes, on a connection of its own. If only its small calls reach a majority three times in succession, it reports that with its count of heartbeats. The standby then replaces it, if its own echoes reach a majority. A NameNode with the fault replaces no other, so there is no cycle. The echo has the access control of the other extension calls, and returns no more than it received.

The first version did not heal on real processes. The successor waited for a segment from the JournalNode on the faulty host, with Hadoop's timeout of 60 s, and the restarted predecessor won the election meanwhile. A reader now tries the next JournalNode after 2 s without a byte.

**Rejected.** A large response to the standby's own probe. Its loss looks the same if the fault is on the standby's host, or [only on the link](mtu-fault-repeats-failovers.md), where each restarted NameNode would replace its successor.

**Test.** `LargePacketProbeTest` and `HdfsMetadataFaultsIT.replacesANameNodeWhoseLargeResponsesAreLost`. The latter had put the fault only on the standby's link. It now puts it on the links to the JournalNodes too, with the same time limit. Its former scenario is `keepsANameNodeWhoseLargeResponsesAreLostOnlyOnTheLinkToTheStandby`. In two runs on real processes, one failover came 12 s after the fault, and the ranges of two killed servers served after 10 and 13 s. With the fault only between the NameNode hosts, there was no failover in 114 s. Only those runs cover the read timeout.

**Cost.** 20 KB a second for each pair of NameNode and JournalNode, one extension call and one field of `HeartbeatCount`. Reasoned: a start or a failover fails, and is repeated, if every JournalNode stalls for 2 s in the read of one segment.

**Limit.** A loss of large packets only between the NameNode and the workers is not detected. The probe of the standby coordinator has small packets too. A coordinator with the fault yields only once [its log or mirror stalls](stalled-coordinator-keeps-election.md), or [most servers miss its messages](coordinator-host-drops-large-packets.md).

**Open.** Neither NameNode has evidence of a fault on the workers' links. A failover on the workers' evidence needs a new report and a majority rule, since one worker's own link looks the same, and was not built. `HdfsMetadataFaultsIT.servesAWorkerThatGetsNoLargeResponseOfTheActiveNameNode` is expected to fail. It has the fault on one client's link, and none on the DataNodes'.
