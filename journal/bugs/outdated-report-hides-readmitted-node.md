# New segments skipped a readmitted DataNode

**Found by** one failure of `DataNodeFaultIT.healsWhileTheOnlyDiskOfARackIsStalled` on c1320d5d: for 7 s every new segment chose the stalled disk, and the only surviving server was fenced.

**Cause.** The preceding test had decommissioned one of the four DataNodes, and readmitted it 1 s before the stall. Each process's DataNode report still listed it as retired, for up to 10 s, so the stalled node was the only third one.

**Fix.** A report with a node that is out of service expires after 1 s (a69600bf). With that commit reverted, the pattern returned in the first run, for 10 s, although the test passed.

**Test.** `DataNodeReportCacheTest`.

**Cost.** While a live DataNode is out of service, a process that creates files fetches up to one report a second.
