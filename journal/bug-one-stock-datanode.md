# One stock DataNode makes every restarted coordinator exit

**Found by.** The independent test of the refusal of a stock HDFS, which introduced it.

**Symptom.** No write was acknowledged for 80 s, although three of Froe's DataNodes ran. The error names the stock one.

**Cause.** `StockDaemonDetector` ends a process if any pipeline has a stock DataNode before one has passed.

**Open.** Untried: excluding that node, and exiting only if fewer than three others remain.

**Test.** None yet.
