# `rolling restart` accepted a standby coordinator that reached no DataNode

**Found by.** A tester of the operator's tools, after [the check of the standby](rolling-accepts-unusable-standby.md) was added.

**Symptom.** The standby's host reached the NameNodes and ZooKeeper, but no DataNode. 20 s later, `rolling restart` stopped the active coordinator. The standby won the election and could not take over, so no coordinator was active for 30 s, until the link was restored. Reads and writes continued.

**Cause.** `StandbyCatalog.readFile` caught every `IOException`, so `followCatalog` returned normally. `follows_catalog` and `catalog_delay_millis` therefore proved only that the NameNode lists the log's directory. Without a snapshot, the first follow of a process read no file at all.

**Fix.** Each follow opens every log file, and only DataNodes know the length of an open one. The follow now applies what it has read, and then throws if the log's end is unreadable. Three failures do not count, since a healthy standby has them too: a deleted file, an incomplete last batch, and a file that a later readable one has replaced. `follows_catalog` also needs an index above 0. The standby makes the same calls as before, and a takeover is unchanged.

**Test.** `StandbyReadFailureTest.followFailsIfNoLogFileIsReadable`, which was expected to fail. The tester's case on real processes now keeps the active coordinator, and the verdict has `no_standby_coordinator`. A rolling restart of all DataNodes, and a kill of one, failed no follow.

**Cost.** Reasoned: while too few replicas of the log's last file respond, the standby logs a warning at each follow, and `rolling` waits.

**Two DataNodes.** A check of this fix cut the standby off from two of four log services. Its follows succeeded, since they need one replica, but its takeover could write no log: no coordinator was active for over 60 s. In a finalized cluster, a standby now reports that it can take over only while three log services answer the pings that it already sent every 5 s. `standbyIsNotReadyWhileItReachesOnlyTwoDataNodes` fails without that. The verdict does not show this state; only `rolling` asks the standby.

**Limit.** A link that breaks in the last seconds before the stop is not noticed. A standby of cluster version 5 does not report its follows, so a rollback [checks less](rolling-accepts-unusable-standby.md).
