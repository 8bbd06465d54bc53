# A flush of samples with long keys makes a range unreadable, or ends its servers

**State.** Open. Counting [the expanded bytes](samples-expand-in-recovery.md) towards `flush.size` was not enough: one of the three servers still ran out of memory, after 9,280 samples in 20 files. Compactions merge those files again.

**Found by.** An independent check of the storage engine.

**Symptom.** Five rows with 4,096-byte keys get 20,000 samples of 256 cells on 256 MB servers, and are flushed. On `97f906be`, each read of another row then got `FAILED_PRECONDITION`. With compressed root indexes, all three servers ended with `OutOfMemoryError` in one run.

**Cause.** The samples expand to 21 GB of entries, which compress well. `IndexWriter` collects one unbounded root index of whole keys. `SsTable.readOverview` loads it uncounted, and `IndexCursor` charges it to each read.

**Possible fix.** Bound the root by another level or by ending the file. Data blocks of at least 64 entries would also shrink the index.

**Test.** `SampleExpansionTest.flushKeepsAnotherRowReadable` is expected to fail. It shows the refused read, with a smaller root.
