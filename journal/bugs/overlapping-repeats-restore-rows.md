# Two overlapping repeats of one batch restored deleted rows

**Found by.** An independent check of [the fix for a lost refusal](retried-batch-is-reversed.md), on real processes.

**Symptom.** Each row had a refused put and an applied delete, with tokens and start times. After the put's family was created, two repeats waited at one server for a stalled owner. The second applied its puts, and 15 of 15 deleted rows returned.

**Cause.** The forwarder sent both calls in one request. The owner ignores a token that it has already seen, because a batch may name one token twice, but it kept that set for the whole request. The second call's delete therefore did not count as applied.

**Fix.** The set starts again with each sequence of one call's entries for one row.

**Test.** `BatchOrderTest.appliesNoRefusedEntryInOverlappingRepeats`.

**Cost.** Reasoned: one small object for each row of a request that repeats a row.
