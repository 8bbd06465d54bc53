# One broken link between the NameNode hosts undid a failover

**Found by.** The independent check of request histories.

**Symptom.** HDFS accepted no write for 25 s, and all ranges stopped for up to 10 s. In a related partition, a server stayed on the replaced NameNode for 20 s.

**Cause.** The successor deleted ZooKeeper's lock, the predecessor's controller took it again, and the successor's controller then demoted it. The predecessor had one acknowledgment, one rejection and one silent JournalNode, so it ran until its write timeout. Clients stayed because Hadoop's RPC timeout restarts with every response on the connection.

**Fix.** The JournalNodes' epoch decides, and not the election. An active NameNode exits when one JournalNode has promised a later epoch (`EpochMonitor`). A NameNode that has replaced its peer refuses a demotion until it holds the lock. With several NameNodes, each call has its own timeout. Replacing the lock in one transaction was not possible, because it must belong to the session of Hadoop's controller.

**Test.** `HdfsMetadataFaultsIT.completesAFailoverAcrossABrokenLink` and `SilentHostGuardTest.endsAnOverdueCallAlthoughOtherCallsAreAnswered`.

**Cost.** Reasoned: four small calls a second from the active NameNode to each JournalNode. A takeover that reaches only one JournalNode now ends the active NameNode too.
