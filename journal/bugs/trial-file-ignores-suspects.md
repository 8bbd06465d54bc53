# Two DataNodes that refused segments stopped a log for good

**Found by.** An independent check of the log service.

**Symptom.** Both DataNodes of one rack were nearly full, or their log service ports were blocked. After an outage of a third node, no log got a new file, although three DataNodes had space.

**Cause.** After 12 failed files, `LogFileSupplier` creates another only if a trial file succeeds. The trial avoided no suspect, so the rack preference put every trial on the refusing nodes. The placer also ignored the margin of a full disk, which `CatalogReserve` has since corrected.

**Fix.** The trial avoids the current suspects, and its failed pipeline updates them.

**Test.** `RefusedSegmentTest`.

**Cost.** None.

## The coordinator's trial file

**Found by.** An independent check, by reading. A simulation shows it with `log.segment-replicas=3`, and did not with the default of 4.

**Symptom.** While the DataNodes of one rack refused segments, a server without a NameNode was not fenced within 60 s.

**Cause.** Each trial file of `HealthMonitor` went to that rack and failed, so the stall counted as the file store's.

**Fix.** It avoids the suspects of its failed trials, as a log does, and forgets them when it needs no more trials.

**Test.** `GrayFailureTest.fencesAStalledServerWhileTheDataNodesOfARackRefuseSegments`.

**Limit.** There are at most two suspects. With three refusing DataNodes in one rack and three replicas, that server was still not fenced.
