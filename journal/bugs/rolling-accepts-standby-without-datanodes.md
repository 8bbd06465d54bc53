# `rolling restart` accepts a standby coordinator that reaches no DataNode

Open.

**Found by.** A tester of the operator's tools, after [the check of the standby](rolling-accepts-unusable-standby.md) was added.

**Symptom.** The standby's host reached the NameNodes and ZooKeeper, but no DataNode. 20 s later, `rolling restart` stopped the active coordinator. The standby won the election and could not take over, so no coordinator was active for 30 s, until the link was restored. Reads and writes continued.

**Cause.** `StandbyCatalog.readFile` catches every `IOException`, so `followCatalog` returns normally. `follows_catalog` and `catalog_delay_millis` therefore prove only that the NameNode lists the log's directory.

**Fix.** None was tried. A healthy standby's read can fail too, as on a deleted file, an incomplete last batch, or a block without synced bytes. To count every failed read could therefore block the rolling restart of a healthy cluster. A fix must distinguish these failures on real HDFS, or compare the standby's index with the active coordinator's.

**Test.** `StandbyReadFailureTest`, which is expected to fail.

**Cost.** None.
