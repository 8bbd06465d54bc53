# Reversed scans of a recovered range stalled reads of healthy ranges

**Found by.** The independent test of recovery.

**Symptom.** Before a recovered range's first flush, 50 reversed scans of one row per second delayed reads of another table by up to 40 s.

**Cause.** One run of a standby can be partly flushed. A cursor hid its flushed entries by stepping over them on every read, outside the read's budget, and a backward step unpacked the whole row for each cell.

**Fix.** The replay copies the unflushed entries of that run into its segments, and the hiding cursor is removed. Charging its steps was rejected: each row of a reversed scan would still have cost a pass over the run.

**Test.** `StandbyStoreTest.leavesNoFlushedEntryForReadsToSkip`. `RunAssemblerTest.copiesExactlyTheUnflushedEntriesOfEveryType`, which has the cases of the removed cursor's test, and `StandbyReplayTest.runThatSpansAFlushRepeatsNoSumAndRestoresNoDeletedRow` check the content.

**Cost.** By reasoning, a warm recovery reads and sorts one more run for each range: about as much as one more spool.
