# Samples with long keys take minutes to recover

**Found by.** An independent check of the storage engine.

**Symptom.** Five rows with 4,096-byte keys get 50,000 samples of 256 cells, and their owner is killed. On `97f906be` and three cores, the range served after 118 s, against 1 s with 16-byte keys. With log segments, it had not served after 75 s.

**Cause.** `WriteBuffer` counts a sample without its keys, so no flush starts. Replays and standbys copy the row key for each cell, which turns 417 MB of log into 53 GB of entries.

**Fix.** An edit is a sample only if a copy of its key for each value takes at most four times the edit. Others become entries, which `flush.size` counts. On three shared cores the case then served within a second of the kill, but had accepted only 20,220 of its 50,000 samples in 90 s.

**Test.** `SampleExpansionTest.sizeThatStartsAFlushBoundsTheReplay`.

**Cost.** Such edits take the memory and the flushes of their entries. By arithmetic, that starts at keys of about 180 bytes for ten values of 8 bytes, and 100 bytes for 256.
