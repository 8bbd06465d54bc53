# Logs kept replacing their files while all DataNodes were slow

**Found by.** `ControlPlaneScaleIT`, and again by the [review of changed tests](../measurements/review-of-changed-tests.md), which restored its set-up.

**Symptom.** 380 logs abandoned 2,226 files in three minutes, and the cluster did not recover.

**Cause.** The timeout of a header sync started again with each file and each check of the standby. That of a data sync was reset between an idle log's syncs, and by any switch that happened to be faster.

**Fix.** `OverloadDetector` keeps the last sync of each of the last four files. While all are slow, no sync is abandoned before four times the fastest. One fast sync ends that.

That alone passed in the simulation, but on real processes 376 logs still abandoned 2,293 header syncs in 69 s, with timeouts that began again at 0.6 s. The detector does not count a sync that fails or is still outstanding, and any fast data sync clears it. `HeaderSyncTimeout` now keeps a doubled timeout for later files and checks, at four times the last header sync, until a header sync is fast.

**Test.** In `LogWriterTest`, `stopsReplacingFilesWhileEveryDataNodeIsOverloaded` created 101 to 133 files before and at most 12 now, and `keepsTheHeaderSyncTimeoutUntilAHeaderSyncIsFast` abandoned 36 before and 4 now.

**Cost.** Reasoned: during such an overload, a log leaves a failed DataNode after up to 9.6 s.

**Limit.** A log still abandons some files before it detects an overload, and again after each fast header sync. HDFS also fails a pipeline that is silent for 2 s. With both fixes and about four cores for 400 servers and six DataNodes, the test's processes stalled for seconds, 358 logs left over 4,600 files in 196 s, and the run was stopped.

**Intermittent stalls.** Each one started the backoff again: a log created 47 files in 20 stalls of 3 s. A simulated cluster of three servers created 315, fenced nobody, and had its normal latency 5 s later. Keeping the backoff after fast syncs passed that test, but a log then stayed on one stalled DataNode for 5 to 8 s instead of under 1 s, and four other tests failed. That attempt was undone.

A segment's writer sees each replica, and so needs no memory of earlier stalls. While no replica at all has flushed a sync, for up to 4 s, it abandons no header, orders no replacement for a standby that is stalled alike, and moves to no segment with fewer replicas. One stalled DataNode is left as fast as before. `stopsReplacingSegmentsWhileEveryDataNodeStallsIntermittently` shows it. The cost, reasoned: if all nodes of both segments stall and others work, the log waits up to 4 s longer.

**Open.** The pipeline of an HDFS file hides its replicas, so logs before finalization still do this, and the finalization ends it. `stopsReplacingHdfsFilesWhileEveryDataNodeStallsIntermittently` is expected to fail.
