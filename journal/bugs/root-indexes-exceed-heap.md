# The root indexes and key samples of files with long keys had no limit

**Found by.** The independent review of the kinds of defects, by reading. Unit tests confirmed it.

**Symptom.** 80 files with qualifiers of 16 KiB retained 20 MB on a simulated server of 16 MB. The search for a split key copied a quarter of the keys of a file whose keys have 4 KB.

**Cause.** Each open file kept a root index of up to 256 KiB, outside every budget. A file of under 32 partitions gave one sample for each block, and a search holds those of all files.

**Fix.** Root indexes of over 2 KiB take their memory from the block cache, up to 1/32 of the heap. Further ones are cached like other blocks. Those of a standby's runs count with their replay. Row keys of over 128 bytes are sampled at most 128 times in such a file.

**Test.** `LiveHeapTest.boundsTheRootIndexesOfFilesWithMaximalKeys` and `RowSampleTest`. The other cases of `LiveHeapTest`, and `IdleBudgetTest`, test the kind and found nothing.

**Cost.** Reasoned: beyond that limit, which takes about 30 GB of uncompressed rows with keys of 2 KB on a heap of 1 GB, a read may load one more block of each file. A split of long keys is accurate to 1/32 of a file.
