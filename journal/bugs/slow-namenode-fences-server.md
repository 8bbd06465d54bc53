# A log abandoned new files because the NameNode was slow

**Found by.** The run on 400 servers, in which 22 healthy servers were fenced after a rack's loss.

**Symptom.** NameNode responses take 650 ms for all clients, and one server loses both its log files. It abandoned each new file as overdue, and its ranges served nothing for the 25 s observed. Commit 97f906be also fenced it for slow syncs.

**Cause.** A file's first sync included the NameNode's writes, but got 600 ms, doubled after every second failure. Each further file repeated all calls, and each abandoned one finished its own. For HDFS files, `SyncRecorder` charged those calls to the pipeline.

**Fix.** `HeaderSync` times a segment's replicas, and its publication only if a replica was left out or a node of the marker is unresponsive. A late file is used if it catches up during the NameNode call that precedes the next file. An abandoned segment is not published. The header sync of an HDFS file is evidence only once the file is abandoned. After a rack's loss, logs that have a replica to spare order their new standby files 3 to 10 s later. [The decision](../decisions/slow-cluster.md) has each change's gain.

**Test.** `SlowNameNodeTest.abandonsNoLogFileOfHealthyDataNodes`, `NameNodeLatencyTest` and `TwentyRacksTest`. On separate processes, the server's ranges now wait 4.4 s.

**Cost.** Reasoned: if a DataNode answers pings and syncs the header, and then stalls in the marker's write, the writer waits for HDFS's pipeline timeout instead of 600 ms.
