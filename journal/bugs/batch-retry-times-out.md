# The numbered retry of a batch with thousands of entries for one row times out

**Found by.** The independent test of [the order of batch entries](batch-entries-reordered.md), which introduced it. The reordered values before that fix were worse.

**Symptom.** Of 2,000 entries, fewer than half were answered in 20 s. The others got `UNAVAILABLE` or `UNKNOWN`.

**Cause.** While an entry is compared with its row, the owner rejects the row's later entries, so each costs a round trip and a backoff.

**Open.** In one attempt, the owner kept the row's later entries and continued with them after each comparison. It was undone, because no test showed a gain: 1,500 small entries passed in 2 s with and without it, and 200 entries of 300 mutations on a link with a delay of 5 ms timed out in both cases. On real processes without it, one retry of 2,000 entries for distinct columns succeeded in 3.2 s.

**Test.** `BatchOrderTest.answersTheNumberedRetryOfManyEntriesWithinItsTimeout`, expected to fail: 375 of 1,500 entries for three rows succeed in 2 s, and the others report a pending earlier entry. `acceptsEachRepeatedEntry` has its controls: all succeed in 2 s without the retry's number, and in 60 s with it.

The rows must be in a file. A comparison with a row in a memtable ends at once in the simulation, where 3,000 entries for one row then pass. The undone attempt was not run against this test. An earlier version of the test failed for another reason: its entries overwrote each other, so their retries rightly got `UNKNOWN`.
