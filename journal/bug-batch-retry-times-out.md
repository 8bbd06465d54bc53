# The numbered retry of a batch with thousands of entries for one row times out

**Found by.** The independent test of [the order of batch entries](bug-batch-entries-reordered.md), which introduced it. The reordered values before that fix were worse.

**Symptom.** Of 2,000 entries, fewer than half were answered in 20 s. The others got `UNAVAILABLE` or `UNKNOWN`.

**Cause.** While an entry is compared with its row, the owner rejects the row's later entries, so each costs a round trip and a backoff.

**Open.** No fix has been tried yet. One pool task could compare all entries of the row.

**Test.** `BatchOrderTest.answersTheNumberedRetryOfManyEntriesWithinItsTimeout`, expected to fail.
