# A retried batch applied a row's entries in reverse

**Found by.** An independent check of the clients, with one outage and default settings.

**Symptom.** A range was unavailable for longer than one attempt of a MutateRows call. The call then returned OK, but delete-then-put had lost the put, and put-then-delete had restored the value. It showed with Google's Java and async Python clients and the HBase adapter.

**Cause.** A deadline, close or cancellation ends a call's entries in descending order, so that no other thread sends an entry whose predecessor has ended. The statuses were reported in that order, and those libraries build their retry in the order of the statuses.

Two related faults were found by reading. A status that waits for an attempt's expiry could follow those of later entries. And an entry with a token, refused after a lost response, got the retryable `DEADLINE_EXCEEDED` although a later entry of its row had succeeded.

**Fix.** `RowStatusQueue` delivers a row's statuses in the order of its entries, whatever ends them. It is in the dispatcher, so it covers the listeners of `froe-client` and every response of the Bigtable API. An unknown outcome waits for the row's other statuses, and stays `UNKNOWN` if a later entry has succeeded.

Sorting each response in the server was rejected: it misses statuses in different responses, a stream that breaks between them, and `froe-client`.

**A lost refusal.** An owner remembers no refusal. If the response with one was lost, and its cause ended before the retry, as when the missing family was created, that entry followed the later ones that were applied. Now the owner first looks up the tokens of a row's entries. It refuses a new one before an applied one with `FAILED_PRECONDITION`, which a sender with an unknown attempt reports as `UNKNOWN`. The tests are `BatchOrderTest.appliesNoRefusedEntry*`. The reasoned cost is a second lookup for each entry of a repeated row, except in first attempts with Froe's own tokens.

Rejecting a refused entry's successors until the sender knows of it was rejected by reasoning. It costs a round trip for each refusal, and Google's clients do not tell what they have received.

**Open.** The lookup covers one request. A retry by one of Google's clients can have over 1 MiB of the row's entries between the two, or have no tokens, or [tokens without a start time](new-token-before-repeat-refused.md) and either a new owner or 4,096 later refusals on the server, which evict theirs from `RefusedTokens`. A larger set would only move that limit. `appliesNoRefusedEntryBehindALaterOneInAnotherRequest` and `appliesNoRefusedEntryBehindALaterOneAfterManyOtherRefusals` are expected to fail.

**Test.** `BatchOrderTest.keepsTheOrderInTheRetryOfAnExpiredBatch`, `reportsTheEntriesOfAnEndedCallInTheirOrder` and `reportsNoRetryableStatusBeforeAnAppliedEntry`, and `WriteCallTest`.

The simulation and chaos had missed it: they never retried a batch, and their checker took a row's entries as concurrent. Their batches now repeat rows and are retried in the order of the statuses, and the checker requires their order. Without the fix, 5 of the first 20 seeds fail.

**Cost.** Reasoned. A batch without a repeated row has none. Otherwise each such entry has one more small object, and a status can wait for its row's others, until the call's deadline at most.
