# Corrupt replicas were not replaced on three or four DataNodes

**Found by.** The independent test of the log and the file store.

**Symptom.** An SSTable with two truncated replicas still had only two intact ones after 159 s.

**Cause.** HDFS copies no block to a node with a corrupt replica of it, and deletes those only once three are intact.

**Fix.** `CorruptReplicaRemover` in the NameNode deletes one replica with a wrong length while an unreported one is reachable, and the next only after the copy.

**Open.** Replicas with a checksum failure still stay. Deleting those too [destroyed an intact one](bug-remover-deletes-last-intact-replica.md).

**Test.** `ReplicaFenceIT.replacesTruncatedReplicasWithoutASpareDataNode`.

**Cost.** Reasoned: a pass over the corrupt blocks every 5 s, through three of Hadoop's package-private members.
