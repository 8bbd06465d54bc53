# A standby's sort dropped acknowledged cells, and one crash then lost them

**Found by.** The independent test of recovery.

**Symptom.** Rows with a key of 100 bytes and 20 small cells, written during a flush, were missing or partial after one SIGKILL of their server. No error was logged, and the next flush retired the log.

**Cause.** `BlockDecoder` kept the size limit of its first pass over a block in a field. If the flushed counter lay within the block, a second pass skipped the flushed edits. The packer had then seen every row and packed none, so each cell repeated its key and the entries passed the limit. The decoder stopped adding entries, but still recorded the counters, which were all that the recovery checked.

**Fix.** The limit is an argument of one pass, and a pass that exceeds it or fails yields no counter, token or entry. The standby skips the known counters in its first pass, so the only repeated pass is the one that has reserved its memory. A run is refused unless it has as many entries as were decoded, and a decompressed block or bundle unless it has its declared length.

**Test.** `StandbyStoreTest.sortsEveryCellAfterTheFlushedCounter`, and `WideRowTest` with the new `--wide-rows` workload. Both fail on 6caa28a3. Random seeds of that workload rarely reach the defect: 1 of 60 failed there (seed 59), and 0 of 40 with more frequent flushes.

**Cost.** None, by reasoning: the sort makes one pass fewer for a partly flushed block, and none for the blocks of ranges that it no longer covers. Cells that were already lost cannot be restored.
