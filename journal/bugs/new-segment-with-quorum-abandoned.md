# A new segment was abandoned although it had a quorum

**Found by.** `bench rack --namenode-delay 500ms` with three racks.

**Symptom.** A healthy server's write took 5.6 s. Its current segment lost its quorum with the rack. Its standby segment was still being created, lost one of four nodes, and was abandoned as overdue.

**Cause.** A segment's marker is an HDFS file on the first three of its nodes, which were fixed before the header's sync. The marker's write waited for a silent node among them, so the writer started another file, with all its NameNode calls.

**Fix.** The marker's nodes are chosen after the descriptor is stored, among those that have synced the header, responsive ones first. HDFS fixes a stream's favored nodes at its creation, so `PipelineOverrides` replaces them in the call that allocates the block. A new segment counts as blocked only once it has no responsive quorum. The descriptor, the quorum and the order of the steps are unchanged, and the marker stays on the segment's own nodes.

That alone made a log replace degraded standby segments again and again beside a slow disk: 17 files in a minute, because each replacement avoided only the current nodes. The next segment now avoids the nodes that the last one left out.

**Test.** `LogWriterTest.placesTheNextSegmentWithoutTheNodeThatTheLastOneLeftOut`, `NameNodeLatencyTest.usesANewSegmentThatLosesOneOfFourNodesDuringItsCreation`, and `LogServiceIT.publishesANewSegmentWithoutOneOfTheNodesOfItsMarker` on real DataNodes. The benchmark was not repeated.

**Cost.** Reasoned: the creation waits 300 ms for the silent node, where a fast NameNode had supplied another file after the first missed ping. A node that goes silent during the marker's own write still ends the segment.
