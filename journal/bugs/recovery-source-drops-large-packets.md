# A failover failed if the JournalNode with the longest segment could not send it

**Found by.** The independent check of the [fix for a host that drops large packets](mtu-fault-repeats-failovers.md).

**Symptom.** The active NameNode's host dropped its outgoing packets of over 500 bytes, and a server crashed. The NameNodes exited in turn, and no range served until the repair, 80 s later. No write was lost.

**Cause.** The JournalNode on that host had the longest segment, and its small response reached the successor. HDFS therefore chose it as the source of the recovery, and the other two could not download from it.

**Fix.** A JournalNode's response to a recovery counts only after an [echo of 10,000 bytes](namenode-host-drops-large-packets.md) has returned or timed out. The other two then form the majority. Any majority has every acknowledged edit, and only the order of the responses changes.

**Test.** `RecoverySourceTest`. On real processes, three reruns healed in 17 s with one failover each.

**Cost.** One round trip in each failover; 2 s if the majority needs such a JournalNode. If it then has the longest segment, the failover still waits for a repair.
