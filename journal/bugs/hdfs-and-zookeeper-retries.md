# Safe mode ended a call after 2 s, and a changed session timeout went unreported

**Found by.** The reviews of [the HDFS](../decisions/hdfs-assumptions.md) and [the RPC assumptions](../decisions/rpc-assumptions.md).

**Symptom.** A write to an HA NameNode in its initial safe mode failed long before `store.namenode-retry-timeout`. A ZooKeeper that limited `lock.session-timeout` did so silently.

**Cause.** Hadoop counts retries on one NameNode apart from failovers, and only the latter followed the setting. Nothing read the granted session timeout.

**Fix.** Both counts follow the setting, and a node logs a warning with both timeouts. The third recorded defect, the exit of a standby whose first image download fails, did not reproduce: it repeats the download.

**Test.** `HdfsDefaultsTest.retriesAStartingNameNodeAsOftenAsAFailedOne` checks only the configuration: a test with manual safe mode failed, since HDFS asks for no retry there. `HdfsMetadataFaultsIT.repeatsAFailedDownloadOfTheFirstImage`; `CuratorLockServiceTest.warnsOfASessionTimeoutThatZooKeeperHasLimited`.

**Cost.** In a lasting safe mode, a write fails after 30 s instead of 2 s.
