# The numbered retry of a batch with thousands of entries for one row times out

**Found by.** The independent test of [the order of batch entries](bug-batch-entries-reordered.md), which introduced it. The reordered values before that fix were worse.

**Symptom.** Of 2,000 entries, fewer than half were answered in 20 s. The others got `UNAVAILABLE` or `UNKNOWN`.

**Cause.** While an entry is compared with its row, the owner rejects the row's later entries, so each costs a round trip and a backoff.

**Open.** In one attempt, the owner kept the row's later entries and continued with them after each comparison. It was undone, because no test showed a gain: 1,500 small entries passed in 2 s with and without it, and 200 entries of 300 mutations on a link with a delay of 5 ms timed out in both cases. On real processes without it, one retry of 2,000 entries for distinct columns succeeded in 3.2 s.

**Test.** `BatchOrderTest.answersTheNumberedRetryOfManyEntriesWithinItsTimeout`, expected to fail. It does not isolate this bug: its entries overwrite each other, so their retries rightly get `UNKNOWN`.
