# Concurrent reads of files with qualifiers of 16 KiB exhausted the heap

**Found by.** The independent test of the storage engine.

**Symptom.** 32 threads read one cell of a row in 30 files. All three servers exited with `OutOfMemoryError`, one after the other.

**Cause.** An index partition holds the last keys of 128 blocks: 2.1 MB here, which the cache refuses. Each read loaded a private copy for each file, and no budget counted index blocks.

**Fix.** A cursor charges a partition of over 32 KiB, and a root index that its table does not retain, to the budget of its read or compaction. It does so for cached ones too, because the cache can evict a block that a cursor holds. Ending partitions at 64 KiB was rejected: with four keys in each, the root index would hold a quarter of all keys.

**Test.** `CursorMemoryTest.reservesTheIndexesOfLongKeys`, for partitions and for root indexes.

**Cost.** By reasoning, reads of many files with keys of over about 200 bytes leave the network threads sooner, and may wait for memory. Below 1 GB, a read of dozens of files with maximal keys can exceed `maxReadBytes` until they are merged.
