# The repair of corrupt replicas deleted the last intact one

**Found by.** The independent check of the fixes of the file store.

**Symptom.** With two silently corrupt replicas and one transient checksum error on the third, the NameNode deleted the third within 9 s.

**Cause.** `CorruptReplicaRemover` trusted a checksum report, and never verified the remaining replicas.

**Fix.** The DataNodes [verify](corrupt-replicas-stay.md) the reported replica and one that stays, before any deletion.

**Test.** `ReplicaFenceIT.keepsTheOnlyIntactReplicaAfterAWrongReport`.

**Cost.** That of the verification.
