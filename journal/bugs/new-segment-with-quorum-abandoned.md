# A new segment is abandoned although it has a quorum

**Open.** It costs time, and loses nothing.

**Found by** `bench rack --namenode-delay 500ms` with three racks, where a healthy server's write took 5.6 s. Its current segment lost its quorum with the rack. Its standby segment was still being created, lost one of four nodes, and was abandoned as overdue.

**Cause.** A segment's marker is an HDFS file on the first three of its nodes, which are fixed before the header's sync. The marker's write waits for a silent node among them, so the writer starts another file. In the simulation, with NameNode calls of 500 ms, the next segment is then ready after 2.8 s instead of 1.3 s.

**Not attempted.** The marker would have to use the nodes that have synced the header. That changes which nodes a failed creation blames.

**Test.** `NameNodeLatencyTest.usesANewSegmentThatLosesOneOfFourNodesDuringItsCreation`, expected to fail.
