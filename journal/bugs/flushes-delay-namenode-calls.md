# A recovery's NameNode calls queued behind all flushes

**Found by.** The runs on 400 servers, and then `NameNodeLoad`.

**Symptom.** While servers flushed, every NameNode call took 300 ms or more, including heartbeats, a seal's calls and those of a new segment.

**Cause.** The NameNode had one queue, and each of 3,200 flush threads kept a call in it. A file took six synced calls and ten edits. Each DataNode fetched a report of all DataNodes for each deleted segment. A call that took over 3 s was sent again.

**Fix.** A second queue for marked calls, fewer calls and edits, shared reports, and a timeout that follows the latency. [The NameNode's load](../decisions/namenode-load.md) has the measurements.

**Test.** `CallPrioritiesTest`, `NameNodeCallsIT`, `DataNodeReportCacheTest`, `ReportCachingTranslatorTest` and `SilentHostGuardTest.raisesTheTimeoutUntilTheResponseOfASlowDaemonIsUsed`.

**Cost.** Flushes get a sixteenth of the calls while others saturate the NameNode. After slow responses, a flush can stay on a replaced NameNode for up to 24 s instead of 3 s. A placement can use an expired list of DataNodes. The mark is the caller context `froe-background` in Hadoop's RPC header, which earlier releases ignore.
