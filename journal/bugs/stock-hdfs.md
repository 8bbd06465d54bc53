# A stock HDFS was a documented deployment, and could lose writes and miss the heal limit

**Found by.** Fault tests of 0.1.0 on real DataNodes, and seed 54013601 of the simulation.

**Symptom.** Lease recovery cut a file of 10,000 acknowledged bytes to the 5,000 of one old replica, or left one replica, or none after a second power loss. Two recoveries in succession took 71 s.

**Cause.** Stock DataNodes have no fence, and lease recovery takes the shortest replica and syncs nothing.

**Fix.** Froe refuses stock daemons. The ways to keep P1 on them were checked against Hadoop's source, and each fails. Never recovering a lease: `BlockSender` serves no restarted open replica, so a power loss would block for good. Recovering only when all three respond: the shortest still wins, and a client cannot learn the lengths first. Closing a file for each sync would hold, but makes every write wait for three NameNode edits, measured at 18 ms and 545 files a second for a whole cluster. The timed seal and the lease recovery are removed, so seeds that drew stock DataNodes now run on Froe's, with power losses.

**Test.** `StockDataNodeIT`, and `StockMigrationIT`, which stores a file and an open log on Hadoop's own daemons. By hand, 0.1.0 stored flushed and unflushed rows on Hadoop's own NameNode and DataNodes, and all were killed. The new coordinator exited on them with the message. Froe's daemons on the same directories then served the same rows. That run had no JournalNodes.

**Cost.** Users of a stock HDFS must replace its daemons. `log.lease-recovery-retry-delay` is gone.
