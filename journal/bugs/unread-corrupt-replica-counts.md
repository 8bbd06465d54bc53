# A corrupt replica that nothing has read counts as usable

**Found by.** A reading of the code.

**Symptom.** `admin check` and the replica metrics report three replicas while one has wrong bytes.

**Cause.** The replica scan compared only lengths. HDFS's block scanner reads closed files within three weeks, and open ones never.

**Fix.** For an open file, each scan has the DataNodes verify the next 4 MB. A corrupt replica is a deficit, so the writer leaves and copies the file. `await-replicas` says that it has not verified the checksums of closed files.

**Open.** A closed file's replica counts until a read or the block scanner finds the damage. A scan cannot read 300 TB, and a sample at a tolerable rate would only repeat the block scanner.

**Test.** `ReplicaFenceIT.countsNoCorruptReplicaOfAnOpenFile`; `countsNoCorruptReplicaOfAClosedFile` is expected to fail.

**Cost.** Reasoned: at most 4 MB of reads for each open replica in 10 s.
