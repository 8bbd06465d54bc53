# A read of metrics that waited for an accepted loss missed series

**Found by.** The extension of `model/metrics_index.pml` to the repair. The mutant `READ_CHECKS_FIRST` is the former code.

**Symptom.** A read waited for a range of the index whose log was damaged. After `admin accept-loss` it returned no series, although the sample was stored.

**Cause.** It had tested `index_repair_version` only at its start.

**Fix.** After it has read the index, it checks that the table has the same schema version. Otherwise it scans the samples.

**Lagging routes.** The model takes the new version to reach all servers at once. In a simulation, a server that did not hear the coordinator for 2.5 s read the recovered range, trusted the index, and returned no series. By reading, a rollup's checkpoints had the same gap.

`accept-loss` now first voids the indexes and checkpoints, waits until each server has applied that or can answer no request, and only then accepts the loss. The first step is harmless by itself: a repair or backfill that starts early writes after the lost edits, and the acceptance voids it again.

**Open.** The wait ends after 5 s, so that an unresponsive server cannot prevent the only command that reopens the ranges. A server that lags for longer, and is not fenced, can still trust the index until it hears the coordinator. A complete fix needs the owner's schema version in each page, which changes the protocol. `findsEveryStoredSeriesOnAServerThatLagsBeyondTheWaitOfAnAcceptedLoss` is expected to fail.

**Test.** `MetricReplicationTest.findsEveryStoredSeriesInAReadThatSpansAnAcceptedLoss` and `findsEveryStoredSeriesOnAServerThatLearnsOfAnAcceptedLossLate`. `repairsTheIndexOfAStoppedReplica` and `repairsTheIndexOfAnUndeletedTable` found nothing.

**Cost.** Reasoned: a read during any change of its table scans the rows of its metric, or all rows. `accept-loss` for a metrics table or a rollup takes one more round of heartbeats, or up to 5 s.
