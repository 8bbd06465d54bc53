# Concurrent reads of a column with many time-range deletes exhausted the heap

**Found by.** The independent test of the storage engine.

**Symptom.** 32 threads read a row with one cell and 600,000 time-range deletes. The owner missed its heartbeats, and the next one exited with `OutOfMemoryError`.

**Cause.** `ColumnHistory` kept about 100 bytes for each delete, outside every budget. So did a full compaction.

**Fix.** Each delete is charged to the read's budget until its column ends, so such reads wait for each other. Compactions count the same memory. One that would exceed `maxReadBytes` merges its files without resolving them, so the range keeps accepting writes. Resolving such a column in several passes was considered and not built: a pass would have to cut through combined aggregate inputs.

**Test.** In `CursorMemoryTest`, `reservesTheTimeRangeDeletesOfOneColumnAtATime` and `onlyMergesFilesWhileTheDeletesOfAColumnExceedTheMemoryOfARead`.

**Cost.** A new limit, by calculation: at 1 GB, a column with over 2.9 million uncompacted deletes (1.5 million under a max-versions rule) gets `FAILED_PRECONDITION`, and its range frees no garbage, until the column is deleted or the heap is larger. At 12 GB the limits are 39 and 21 million.
