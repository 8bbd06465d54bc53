# The catalog's segments lack a spare replica for 35 s after a start

**Open.** It costs time, and loses nothing.

**Found by** an independent check with six DataNodes and NameNode calls of 500 ms: 35 s after the start, one DataNode's death stopped the catalog for 3.6 s.

**Cause.** The catalog's log needs four acknowledgments, so a segment that is created while four DataNodes run has no spare replica. `LogFileChain.improveStandby` looks for a better layout within 5 s of a switch, and then only every 30 s.

**Not attempted.** The check could run every 5 s while a segment has no spare replica. In a cluster of three or four DataNodes it would then never slow down.

**Test.** `NameNodeLatencyTest.addsASpareReplicaSoonAfterAFifthNodeStarts`, expected to fail. It passes with a wait of 45 s instead of 15 s.
