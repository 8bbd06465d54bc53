# A retried batch restored deleted rows while a new owner loaded its tokens

**Found by.** An independent check of the fix of [a reversed batch](retried-batch-is-reversed.md), on real processes.

**Symptom.** A batch had a put to a missing family and a delete for each of 500 rows, with tokens and a start time. The family was created, the table flushed, the owner killed and the batch repeated. 263 deleted rows returned.

**Cause.** `WriteRowsHandler.findSupersededEntries` runs before the admission of the entries. It took a token that the range had not yet loaded or replayed, or a missing range, for "not applied". If the range became ready during the request, a put was applied and its delete deduplicated.

**Fix.** `Range.hasAppliedToken` makes the admission's check of the token history, which starts the load, and throws if the answer is unknown. The row's undecided entries then get a retryable rejection in that request.

**Test.** `BatchOrderTest.appliesNoRetriedEntryBeforeTheTokensOfItsRowAreLoaded`.

**Cost.** Reasoned. One more retry for a repeated row whose range becomes ready during the request.
