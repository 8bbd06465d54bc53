# `rolling restart` stopped the last usable coordinator

**Found by.** An independent check of the operator's tools.

**Symptom.** A restarted standby could not take over, because of a mistyped `store.namenodes` or a release without the cluster's version. It counted as ready, the active coordinator was restarted, and none took over.

**Cause.** `ReadinessCheck.checkCoordinator` ignored degraded problems, including `no_standby_coordinator`. `CoordinatorVerdictSource.canTakeOver` compared only versions, so a standby that could not read the catalog raised no problem.

**Fix.** A standby's `CoordinatorStatus` says whether it has read the catalog within 5 s of the due time. The command asks the process itself, because its predecessor's report counts in the verdict for 5 s. It requires that, the cluster's version and no `no_standby_coordinator`, both after a standby's restart and before the active coordinator's. The first wait of a run omits this check, so a repeat can repair the standby. `rolling wait` takes the next step's nodes, and makes the same checks.

The verdict reports a standby whose read is 20 s overdue. It ignores the time in which the active coordinator sees a fault of HDFS, so that one fault has one problem.

**Test.** `RollingRestartTest.keepsTheActiveCoordinatorWhile*` and `restartsAnUnusableStandbyToRepairIt`. On real processes, the mistyped setting ends the command at its first step, and the verdict is degraded. The verdict has no automated test.

**Cost.** Reasoned: up to one `catalog.follow-interval` for each coordinator's step. `CoordinatorStatus` and `NodeReport` each have a new field, which the previous release ignores.

**Limit.** A standby of cluster version 5 does not set these fields. In a rollback, the command checks its versions, and waits while its gauge `froe_hdfs_datanodes_live` is NaN, as it is without a NameNode (`keepsTheActiveCoordinatorWhileAStandbyOfThePreviousReleaseReachesNoNameNode`). It cannot read that gauge behind TLS or a token, and that release shows nothing about a wrong `store.root` or unreachable DataNodes.
