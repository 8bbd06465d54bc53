# Two disks that roll back by less than one counter interval can shorten a log

**Found by.** The design of the [recorded length](bug-k1-late-third-replica.md). It has been shown in simulation only.

**Symptom.** Two DataNodes of an open log file reboot with disk images from after their last published disk counter, and the third does not respond. The writes since those images are lost. The counter is published every 500 ms while a NameNode is reachable.

**Cause.** Replica, recorded length and counter then agree. Every reachable byte equals that of a plain power loss with one dead host.

**Open.** No rule can heal the one case and wait in the other. Waiting in both breaks P4 for a far likelier fault. Only a synchronous write of each length to a fourth machine would separate them, and that machine can fail in the same way.

**Test.** `ReplicaLossTest.waitsForTheIntactReplicaBesideTwoRolledBackRebootedOnes`, expected to fail.
