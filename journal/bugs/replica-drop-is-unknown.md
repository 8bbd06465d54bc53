# Dropping all rows of a metrics replica gave UNKNOWN

**Found by.** An independent check of replication.

**Symptom.** `delete --all` reported an unknown outcome, although nothing could have been dropped.

**Cause.** `MetricTableDropper` treats each failure of the coordinator as transient, including its refusal for a replica.

**Fix.** It refuses a table that accepts no writes with `FAILED_PRECONDITION` before its first step.

**Test.** `MetricReplicationTest.refusesToDropAllRowsOfAReplica`.

**Cost.** None.
