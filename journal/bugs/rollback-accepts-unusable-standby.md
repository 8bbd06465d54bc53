# In a rollback, `rolling` accepts a standby that cannot read the catalog

**Found by.** The fix of [the check of the standby](rolling-accepts-unusable-standby.md).

**Symptom.** A standby of 97f906be reaches a NameNode, but no DataNode. `rolling restart` stops the active coordinator, and none is active until the link is restored. Reads and writes continue. This follows from the code; only [the case with a current standby](rolling-accepts-standby-without-datanodes.md) ran on real processes.

**Cause.** That release does not report its follows of the catalog. Its gauge of live DataNodes is the NameNode's count, and it pings only those with a late heartbeat.

**Open.** The responses that the command reads are the same from such a standby and from a healthy one. It can accept both, or refuse both and so every rollback. Check the standby's links to the DataNodes before that step.

**Test.** `RollingRestartTest.keepsTheActiveCoordinatorWhileAStandbyOfThePreviousReleaseReachesNoDataNode`, expected to fail, has the inputs of `acceptsAStandbyOfThePreviousReleaseBeforeFinalization`.
