# A takeover hid a replica deficit until the first scan (partly open)

**Found by.** An independent check on real processes, once.

**Symptom.** After a takeover, `replica_deficit` was absent from the verdict for 17 s, although the fault continued. The new coordinator's `/ready` also showed its predecessor's `healthy` for 0.2 s.

**Cause.** Deficits are only in the active coordinator's memory. Its first scan starts 15 s after the takeover, and until that ends, `ReplicaMonitor` reports none. `/ready` shows the verdict of the last poll, which runs each second; an election does not clear it.

**Fix.** A coordinator remembers the last verdict that it had from an active one, and keeps its `replica_deficit` and `last_replica` until it has scanned all files.

Three gaps remain:

- A coordinator that never had such a verdict, as after a restart of the cluster, reports no deficit until its first scan. A problem for that time would keep a large, sound cluster from `healthy` for minutes.
- The deficit metrics are 0 until that scan, because a standby does not learn their values.
- `/ready` can lag an election by one poll. Clearing the verdict would leave `/ready` and the metrics without a level, and the rule that keeps `down` across elections reads it.

**Test.** `VerdictBuilderTest.keepsDeficitOfAnEarlierTermUntilTheFirstScan` and `TermConditionTest.hasScannedAllFilesOnlyAfterTheFirstScanOfItsTerm`. `ReplicaMonitorTest.reportsDeficitDirectlyAfterTakeover` and `VerdictHandoverTest.dropsVerdictOfAnotherCoordinatorAtItsElection` are expected to fail.

**Cost.** Reasoned: a deficit that is repaired during the takeover stays in the verdict for 15 s plus the duration of a scan, or until `froe admin check`.
