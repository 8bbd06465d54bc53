# A replaced NameNode had all three replicas of acknowledged log files deleted

**Found by.** The independent test of the log.

**Symptom.** In a partition of 15 s, the old active NameNode reached only the DataNodes, and its successor everything else. The DataNodes deleted each new block within two seconds. 13 log files had no replica, and 22 of 394 acknowledged rows were lost.

**Cause.** The JournalNodes fence only a NameNode's edits. The old one found no file for a reported block and ordered its deletion, which needs no edit. A DataNode obeys it until it hears from the successor.

**Fix.** `ConfirmingRpcServer` logs an edit without an effect after it has computed a heartbeat response with a deletion. HDFS's asynchronous edit log holds that response until the edit is synced, which succeeds only if there was no successor. It also keeps any NameNode from deleting the blocks of a file whose deletion is not durable yet. Making the old NameNode exit sooner would only have narrowed the window. Keeping the command for a later heartbeat was rejected, because it could then outlive a failover.

**Test.** `HdfsMetadataFaultsIT.decidesNothingWithoutTheJournalNodes`.

**Cost.** Reasoned: one edit for each heartbeat with deletions. While the edit log stalls, such a DataNode's heartbeats wait too, and the NameNode may take it for stale.
