# The catalog's segments lacked a spare replica for 35 s after a start

**Found by.** An independent check with six DataNodes and NameNode calls of 500 ms.

**Symptom.** 35 s after the start, one DataNode's death stopped the catalog for 3.6 s.

**Cause.** The catalog's log needs four acknowledgments, so a segment that is created while four DataNodes run has no spare replica. `LogFileChain.improveStandby` looked for a better layout only every 30 s. In a single rack it never found one, because layouts were compared only by their quorum and racks.

**Fix.** The check runs every 5 s while the standby segment has no spare replica, and a spare replica makes a layout better.

**Test.** `NameNodeLatencyTest.addsASpareReplicaSoonAfterAFifthNodeStarts`, with one rack and with six.

**Cost.** Reasoned: with three DataNodes, or four for the catalog, each log plans a segment every 5 s, which pings the DataNodes.

## A spare node that creates no replica

**Found by.** An independent check of that fix.

**Symptom.** With four DataNodes, one of which had its log service's port blocked, an idle server replaced its standby segment every 5 s.

**Cause.** The node responds to pings, so each plan had a spare replica, and no segment did.

**Fix.** After a replacement that has gained no node, the next check waits for 30 s.

**Test.** `NameNodeLatencyTest.rarelyReplacesAStandbySegmentForASpareNodeThatRefusesReplicas`: 24 files in two minutes before, and at most 4 now.

**Cost.** Such a node is used up to 30 s after its repair.
