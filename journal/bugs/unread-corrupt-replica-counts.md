# A corrupt replica that nothing has read counts as usable

**Found by.** A reading of the code.

**Symptom.** `admin check` and the replica metrics report three replicas while one has wrong bytes.

**Cause.** The replica scan compared only lengths. HDFS's block scanner never reads open files. We took it to read closed ones within three weeks, but its default of 1 MB a second covers only 1.7 TB of a disk in that time, and nothing reports when it is late.

**Fix.** For an open file, each scan has the DataNodes verify the next 4 MB. A corrupt replica is a deficit, so the writer leaves and copies the file. Closed files have [a schedule and a command](../decisions/replica-verification.md).

**Wrong guess.** The first fix left closed files out, because "a scan cannot read 300 TB". No single process has to: three replicas of 300 TB on 400 DataNodes are 4 MB a second on each for a week.

**Limit.** Damage is found only by a read, so a replica counts from its damage until its next verification. `admin check` prints the bound on that time.

**Test.** `ReplicaFenceIT.countsNoCorruptReplicaOfAnOpenFile` and `countsNoCorruptReplicaOfAClosedFile`, `ReplicaScannerIT`, `ClosedReplicaScannerTest`.

**Cost.** Reasoned: at most 4 MB of reads for each open replica in 10 s, and `datanode.verification-rate`.
