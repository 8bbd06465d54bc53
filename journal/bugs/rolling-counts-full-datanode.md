# `rolling restart` stopped one of the last three writable DataNodes

**Found by.** An independent check of the operator's tools, and a review.

**Symptom.** One of four DataNodes was full or retired. The command stopped another without `--allow-outage`, and no log could be synced until it returned.

**Cause.** `RestartPlan.hasRedundancy` counts configuration files. `ReadinessCheck` never asked how many DataNodes accept writes.

By reading, two more checks could pass without evidence. A failed read of `BadlyDistributedBlocks` counted as zero. And a DataNode's `LastBlockReport` counts from its start until its first report.

**Fix.** Before each step, the active NameNode must list three other DataNodes that are in service, have just sent a heartbeat, and have room for a data block and a log file. A missing attribute fails its check. A DataNode's `BlockReportsNumOps` must have reached the number of NameNodes.

**Test.** `RollingRestartTest.keepsTheLastThree*`, `restartsTheFullDataNodeItself` and `stopsNoDataNode*`.

**Cost.** Hadoop caches that counter for about 10 s. On four busy cores, a DataNode's step took 16 to 19 s, and still waited for the counter 10 s after the restart.

**Limit.** The counter includes failed reports, and does not tell the NameNodes apart.
