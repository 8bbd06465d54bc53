# After a power loss, one unreadable replica blocks the seal

**Found by.** An independent check.

**Symptom.** All hosts return from a power loss. One DataNode has a failed volume, or gets EIO from its segment files. The ranges of the logs that were open on it serve no read, although three replicas are intact. The verdict suggests `declare-lost`, which skips the node because it responds.

**Cause.** `FenceRound` counts the node's error as a missing response, and `SealedLength` needs four responses after a reboot.

**Failed attempt.** 4dfe766e counted an unreadable replica like an empty disk. An independent check then lost an acknowledged row: A, B and C had acknowledged it while D lagged, A returned with an image too recent for the disk counter, and B and C had read errors until their next restart. The seal ended at the length of A and D, and `admin check` reported no problem.

Counting it only beside three undamaged replicas is unsafe too. Two such images and a lagging replica look exactly like three intact ones, and the write is then only on the unreadable disk.

**No automatic fix is safe.** In `sealsBesideAnUnreadableDisk` and in `keepsWritesThatOnlyUnreadableReplicasHold` with one such disk, the sealer gets one read error and three undamaged replicas without a noted length. It must seal in the first and wait in the second. Only the operator knows whether the disk will return, and whether others were restored from images.

**Open.** An unreadable replica is a missing response again, so the seal waits as for an absent host. Its message, the verdict's next step, the refusal of `declare-lost` and the [runbook](../../docs/runbook.md#declare-a-host-lost) name the remedies: repair the disk and restart the DataNode, or stop the DataNode and declare it lost. `SegmentResponse.is_replica_unreadable` only selects that message, which names these DataNodes first, because the verdict shortens it. Outside a seal, the verdict shows only the replicas that a failed volume takes with it: no response that a coordinator gets has the number of failed volumes.

**Tests.** In `UnreadableReplicaTest`, `keepsWritesThatOnlyUnreadableReplicasHold` loses writes with the attempt, with one unreadable disk and with two. `sealsOnceTheUnreadableNodesAreDeclaredLost` has the declaration. `sealsBesideAnUnreadableDisk` is expected to fail.

**Cost.** After a power loss of all hosts, one unreadable disk needs an operator.
