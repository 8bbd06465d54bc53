# A flush of samples with long keys makes a range unreadable, or ends its servers

**Found by.** An independent check of the storage engine.

**Symptom.** Five rows with 4,096-byte keys get 20,000 samples of 256 cells on 256 MB servers, and are flushed. On `97f906be`, each read of another row then got `FAILED_PRECONDITION`. With compressed root indexes, servers ended with `OutOfMemoryError`.

**Cause.** The samples expand to gigabytes of entries, which compress well. `IndexWriter` collected one unbounded root index of whole keys. `SsTable.readOverview` loaded it uncounted, and its compression copied every long key. Counting [the expanded bytes](samples-expand-in-recovery.md) towards `flush.size` was not enough, because compactions merge those files again. The exits had [a second cause](compaction-keeps-memtables.md), which a bounded index did not remove.

**Fix.** A root over 1/256 of its file, within 64 KB and 4 MB, is written out in index nodes, and the tree gains a level. A partition ends at 128 KB of index entries. A writer charges its index to `file-indexes`, and a cursor charges a large node. Ending the file instead would have changed the catalog's one output for each attempt, and larger data blocks only divide the index by a constant.

**Test.** `IndexNodeTest` and `SampleExpansionTest.flushKeepsAnotherRowReadable`.

**Cost.** Reasoned: an uncached read of such a file loads one more block for each level, about five for 20 GB of entries with 4 KB keys. Files with short keys are unchanged up to 10 GB or more. The nodes are part of SSTable version 4.

**Open.** `97f906be` cannot read index nodes, so files that are written before finalization still have one root, which their first read loads uncounted. `IndexNodeTest.boundsTheRootBeforeFinalization` is expected to fail.
