# One truncated, finalized replica overruled two intact ones

**Found by.** The independent test of the log and the file store.

**Symptom.** A close reached the DataNodes but not the NameNode. After a power loss one replica came back short, and 235 of 1,200 acknowledged rows were missing without an error.

**Cause.** Finalizing deleted the noted length, and the DataNode then reported a length computed from the replica itself as its note. The lowest note decides a seal.

**Fix.** Finalizing fsyncs the length to a file of its own, marked as final, and only that record is reported. Keeping the note in `/dev/shm` until the deletion was rejected: it needs a page for each block, and a reboot still loses it.

**Test.** `ReplicaFenceIT.reportsTheWrittenLengthOfTruncatedFinalizedReplicasAfterAReboot`, `ReplicaLossTest.prefersIntactReplicasToATruncatedFinalizedOne`, and the mutant `NOTE_FROM_REPLICA`. Simulation and chaos now have this fault.

**Cost.** Reasoned: one more fsync for each close, and one small file for each written replica.
