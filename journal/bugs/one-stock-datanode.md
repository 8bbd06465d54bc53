# One stock DataNode made every restarted coordinator exit

**Found by.** The independent test of the refusal of a stock HDFS, which introduced it.

**Symptom.** No write was acknowledged for 80 s, although three of Froe's DataNodes ran. The error named the stock one.

**Cause.** The choice of DataNodes ignored that a ping had revealed a stock one. `StockDaemonDetector` then ended the process at its first such pipeline.

**Fix.** A stock DataNode ranks after all others, until a ping shows that it has been replaced. A log file on it still fails, but a process exits only if all three nodes of a pipeline are stock ones.

**Test.** `DataNodeChangesIT.writesLogsBesideOneStockDataNode`.

**Cost.** With only one or two of Froe's DataNodes, writes wait and the logs name the stock node, where the process used to exit.
