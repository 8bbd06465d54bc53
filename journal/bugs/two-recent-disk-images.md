# Two disks that rolled back by less than one counter interval shortened a log

**Found by.** The design of the [recorded length](k1-late-third-replica.md).

**Symptom.** Two DataNodes of an open log file rebooted with disk images from after their last published disk counter, and the third did not respond. The writes since those images were lost.

**Cause.** Two recorded lengths sealed a log after 6 s. Replica, recorded length and counter roll back together, so every reachable byte equals that of a plain power loss with one dead host.

**Fix.** Without a noted length, a seal waits for all three DataNodes. That is the [JournalNodes' rule](power-loss-needs-every-journalnode.md) too: a rebooted disk cannot prove that it is current.

One piece of evidence is sound, and now exists. When a pipeline ends, each DataNode fences its replica and fsyncs the noted length as a final record. An image with that record is from after the last acknowledgment, so one such replica seals alone. Only machines that stop while the file is being written cause a wait.

Other evidence was rejected. The writer, its standby and the coordinator know the length in memory only, and lose it in the same power loss. A counter published after the replica's last append proves nothing, because more appends can follow the image and precede the next counter. A synchronous record on a fourth machine would be sound, but every sync would wait for four disks.

**Test.** `waitsForTheIntactReplicaBesideTwoRolledBackRebootedOnes` in `ReplicaLossTest` and `LoneReplicaIT`, `LoneReplicaIT.sealsFromOneRebootedReplicaWhosePipelineHadEnded`, and `ReplicaFenceIT.keepsTheNotedLengthOfAnEndedPipelineThroughAReboot`. In the model, `mutant/fence_two_rebooted_replicas` loses a write under the old rule, and `large/fence_two_old_replicas` passes under the new one.

**Cost.** Availability: after a power loss from which one DataNode does not return, the logs that were open on it wait for it or for the operator. They were sealed after 6 s. If the catalog's log is among them, the whole cluster waits. Reasoned: one small fsync for each failed pipeline. No format changes.
