# The repair of corrupt replicas deleted the last intact one

**Found by.** The independent check of the fixes of the file store.

**Symptom.** With two silently corrupt replicas and one transient checksum error on the third, the NameNode deleted the third within 9 s.

**Cause.** `CorruptReplicaRemover` trusted a checksum report, and never verified the remaining replicas.

**Fix.** It deletes only a replica whose length differs from the block's, which cannot be intact.

**Test.** No test covers the false report yet. `ReplicaFenceIT.replacesTruncatedReplicasWithoutASpareDataNode` covers the remaining repair.

**Cost.** On three or four DataNodes, replicas with checksum failures [are not replaced](bug-corrupt-replicas-stay.md).
