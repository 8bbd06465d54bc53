# A single NameNode started on an old disk

**Found by.** The search for the mistake of [the old JournalNode disk](old-journalnode-disk.md) in other roles.

**Symptom.** A single NameNode that started on an old image of its disk kept running. By reading, it then answers from the old namespace and has later replicas deleted, as would one of a pair that is restarted with only itself in `store.namenodes`.

**Cause.** HDFS holds safe mode for replicas from the future only if it sees them before the old image's blocks are all reported.

**Fix.** `RollbackDetector` ends the NameNode at a block report with a generation stamp that it never issued, before HDFS processes that report. A retried allocation now waits for the edit log, so a crash cannot leave such a replica. The directory of an HA NameNode is marked, and refused without JournalNodes. `namenode.accept-old-disk` overrides both. The check needs one running DataNode with a later block.

By reading, one of several NameNodes needs no check: it loads the later edits from the JournalNodes, or fails at the gap. ZooKeeper holds nothing that safety depends on.

**Test.** `OldNameNodeDiskIT` and `NameDirectoriesTest.refusesToRunWithoutTheJournalNodesThatHaveItsEdits`.

**Cost.** Reasoned: one more pass over each block report. Restoring a single NameNode from a copy needs the setting.
