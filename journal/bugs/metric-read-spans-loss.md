# A read of metrics that waited for an accepted loss missed series

**Found by.** The extension of `model/metrics_index.pml` to the repair. The mutant `READ_CHECKS_FIRST` is the former code.

**Symptom.** A read waited for a range of the index whose log was damaged. After `admin accept-loss` it returned no series, although the sample was stored.

**Cause.** It had tested `index_repair_version` only at its start.

**Fix.** After it has read the index, it checks that the table has the same schema version. Otherwise it scans the samples.

The model takes the new version to reach all servers at once. A server whose routes lag behind the range's recovery can still trust the index for that time.

**Test.** `MetricReplicationTest.findsEveryStoredSeriesInAReadThatSpansAnAcceptedLoss`. `repairsTheIndexOfAStoppedReplica` and `repairsTheIndexOfAnUndeletedTable` found nothing.

**Cost.** Reasoned: a read during any change of its table scans the rows of its metric, or all rows.
