# A new write was refused before a repeated token of its row

**Found by.** An independent check of [the fix for a lost refusal](retried-batch-is-reversed.md).

**Symptom.** A program derived its tokens from event IDs. It wrote `[event-1]`, and then `[event-2, event-1]` for the same row. The first attempt of `event-2` got `FAILED_PRECONDITION`.

**Cause.** The owner took each new token before an applied one for the retry of a refused entry. That holds only if all attempts have the same batch.

**Fix.** A token of the API needs evidence of an earlier attempt. Either its `start_time` is not after that of the applied entry, as in every batch of Froe's interceptor and packages, or its range has [logged its refusal](retried-batch-is-reversed.md).

**Test.** `BatchOrderTest.appliesANewTokenBeforeARepeatedOne` and `appliesNoEntryBehindALaterOneWithTheSameStartTime`.

**Cost.** That of the logged refusal.

**Limits.** A new entry is still refused if the repeated one has the same or a later `start_time`.
