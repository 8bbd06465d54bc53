# A standby NameNode applied edits that were never committed

**Found by.** The independent check of the [fix for retried creations](retried-create-reuses-inode.md).

**Symptom.** The active NameNode's host was cut off, and its links returned one after the other. The restarted NameNode applied its predecessor's last, uncommitted edits in place of the successor's, and exited at a later edit. After a checkpoint it could not start again. No run showed a loss, but the namespace was wrong.

**Cause.** The standby followed the open segment through the JournalNodes' caches. Hadoop takes the number of edits from a majority, and their bytes from one JournalNode, without an epoch. That one had missed the failover.

**Fix.** The standby loads only finalized segments, which is Hadoop's default. Requiring equal bytes from a majority would need a journal client of our own.

**Test.** `HdfsMetadataFaultsIT.standbyAppliesNoEditOfAnOpenSegment`. It shows the rule, not the divergence.

**Cost.** Reasoned: a failover loads up to 2 minutes of edits instead of 200 ms.
