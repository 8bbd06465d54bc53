# Corrupt replicas were not replaced on three or four DataNodes

**Found by.** The independent test of the log and the file store.

**Symptom.** An SSTable with two truncated replicas still had only two intact ones after 159 s.

**Cause.** HDFS copies no block to a node with a corrupt replica of it, and deletes those only once three are intact.

**Fix.** `CorruptReplicaRemover` in the NameNode has the DataNodes verify the checksums of such a block. It deletes one reported replica if its own node finds it damaged and another is intact, and the next only after the copy. It withdraws the report of an intact replica. The first version trusted the reports, and [destroyed an intact replica](remover-deletes-last-intact-replica.md).

**Test.** `ReplicaFenceIT.replacesTruncatedReplicasWithoutASpareDataNode` and `replacesAReplicaWithAChecksumErrorWithoutASpareDataNode`.

**Cost.** Reasoned: a pass over the corrupt blocks every 5 s, through five of Hadoop's private members. A block whose repair has stopped is read on up to three nodes every 10 s. DataNodes have a new call, and with Kerberos they admit the principals of the other HDFS daemons to Froe's calls.
