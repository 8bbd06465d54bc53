# The numbered retry of a batch with thousands of entries for one row times out

**Found by.** The independent test of [the order of batch entries](batch-entries-reordered.md), which introduced it. The reordered values before that fix were worse.

**Symptom.** Of 2,000 entries, fewer than half were answered in 20 s. The others got `UNAVAILABLE` or `UNKNOWN`.

**Cause.** While an entry is compared with its row, the owner rejects the row's later entries, so each costs a round trip and a backoff.

**Fix.** The owner keeps the row's later entries, and starts each as soon as its predecessor is in the log's queue. They share one arrival time, so none waits for a round trip, a backoff, a ping or a sync. An entry that is rejected for now still rejects all later ones.

An earlier attempt of this kind was undone because no test showed a gain. Its tests had their rows in a memtable, where a comparison ends at once.

**Open.** Each comparison reads its row again. If the block cache keeps nothing, as in the simulation, that takes 4 ms. One read for all entries would need a snapshot that follows the entries' own edits.

**Test.** `BatchOrderTest.acceptsEachRepeatedEntry`: 1,500 entries for three rows now succeed in 3 s. `answersTheNumberedRetryOfManyEntriesWithinItsTimeout` is still expected to fail: 1,255 of them succeed in 2 s, where 375 did. On real processes, one retry of 2,000 entries for a compacted row took 0.8 s.

**Cost.** Reasoned: the response of a request waits for all its comparisons, until its attempts expire at most. The owner retains the waiting entries, up to 1 MiB for each row, which only their sender's buffer bounds.
