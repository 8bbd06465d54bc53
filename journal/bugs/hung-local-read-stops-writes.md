# A hung disk of one DataNode stopped the writes of the server on its host

**Found by.** The third independent test of the core.

**Symptom.** A conditional write blocked with its row reserved, and a compaction blocked. At 100 files the server refused all writes, and stayed ready.

**Cause.** A read of a local block file ran on the caller's thread, without a timeout.

**Fix.** `LocalReplicas` reads and closes block files on its own threads. After 300 ms the caller reads through the DataNodes. Only avoiding an evicted DataNode was rejected: the reads before the eviction would still hang.

**Test.** `LocalReplicasTest.abandonsAReadOfAHungDiskAndIgnoresItsLateBytes`.

**Cost.** Reasoned: two thread switches and one copy for each local read that misses the block cache.
