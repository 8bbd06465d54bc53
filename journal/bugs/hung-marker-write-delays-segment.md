# A marker's write on a hung volume had no timeout in the log

**Found by.** An independent check, by reading. The simulation shows it.

**Symptom.** A new segment was not ready until the write ended, or HDFS failed its pipeline.

**Cause.** `HeaderSync` counted a publication as the NameNode's time unless a node missed a ping. A DataNode with a hung volume still responds.

**Fix.** Each wait excludes at most 2 s of a publication. The writer then measures one NameNode call, as for any overdue header, and waits four times its duration more. A slow or absent NameNode therefore still ends no segment.

**Test.** `NameNodeLatencyTest.abandonsASegmentWhoseMarkerWriteHangs`: the next file was ready after 15 s, the length of the fault, and now within 6 s. `abandonsNoSegmentWhoseDescriptorIsLate` covers the slow NameNode.

**Cost.** Reasoned: one more NameNode call for each publication of over 2.6 s. A segment is abandoned if its publication takes over 5 s and five times that call.
