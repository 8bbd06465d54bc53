# A retried batch applied a row's entries in reverse

**Found by.** An independent check of the clients, with one outage and default settings.

**Symptom.** A range was unavailable for longer than one attempt of a MutateRows call. The call then returned OK, but delete-then-put had lost the put, and put-then-delete had restored the value. It showed with Google's Java and async Python clients and the HBase adapter.

**Cause.** A deadline, close or cancellation ends a call's entries in descending order, so that no other thread sends an entry whose predecessor has ended. The statuses were reported in that order, and those libraries build their retry in the order of the statuses.

Two related faults were found by reading. A status that waits for an attempt's expiry could follow those of later entries. And an entry with a token, refused after a lost response, got the retryable `DEADLINE_EXCEEDED` although a later entry of its row had succeeded.

**Fix.** `RowStatusQueue` delivers a row's statuses in the order of its entries, whatever ends them. It is in the dispatcher, so it covers the listeners of `froe-client` and every response of the Bigtable API. An unknown outcome waits for the row's other statuses, and stays `UNKNOWN` if a later entry has succeeded.

Sorting each response in the server was rejected: it misses statuses in different responses, a stream that breaks between them, and `froe-client`.

**A lost refusal.** An owner remembers no refusal. If the response with one was lost, and its cause ended before the retry, as when the missing family was created, that entry followed the later ones that were applied. Now the owner first looks up the tokens of a row's entries. It refuses a new one before an applied one with `FAILED_PRECONDITION`, which a sender with an unknown attempt reports as `UNKNOWN`. The tests are `BatchOrderTest.appliesNoRefusedEntry*`. The reasoned cost is a second lookup for each entry of a repeated row, except in first attempts with Froe's own tokens.

Rejecting a refused entry's successors until the sender knows of it was rejected by reasoning. It costs a round trip for each refusal, and Google's clients do not tell what they have received.

**A forgotten refusal.** A caller's token without a start time [needs evidence of its earlier attempt](new-token-before-repeat-refused.md). That was a set of 4,096 refusals in the server's memory, so an independent check reversed rows with one batch of 5,000 refusals, and a new owner had no evidence at all.

The owner now logs the refusal before the row's next entry, as an edit without mutations whose token is derived from the refused one. Whoever has the later entry's token therefore has the refusal, for the same window. Conditional writes already log such edits, so no format changes. If the range cannot log it now, the entry and its followers get that retryable rejection. A request whose start times prove the order, as with Froe's interceptor and packages, logs none.

The tests are `appliesNoRefusedEntryBehindALaterOneAtANewOwner` and `appliesNoRefusedEntryBehindALaterOneAfterManyOtherRefusals`. The reasoned cost: such a refusal takes the log record and the token memory of a write, and a new token with a follower needs one more lookup.

A check of that fix found a regression: a token whose start time was over a window ahead was refused, and so was its refusal's token. A repeat 5 s later reversed the row. The refusal is now dated at most one window ahead, which outlasts every token that was valid beside it. The test is `appliesNoEntryBehindALaterOneOnceItsStartTimeIsInTheWindow`.

**Open.** The lookup covers one request. A retry by one of Google's clients can have over 1 MiB of the row's entries between the two, or have no tokens. The owner then receives the same request as from a program that sees the refusal, creates the family, and repeats that entry alone, which must succeed. Telling them apart needs a forwarder that sends the followers' tokens along, which is a change of the protocol. `appliesNoRefusedEntryBehindALaterOneInAnotherRequest` is expected to fail.

**Test.** `BatchOrderTest.keepsTheOrderInTheRetryOfAnExpiredBatch`, `reportsTheEntriesOfAnEndedCallInTheirOrder` and `reportsNoRetryableStatusBeforeAnAppliedEntry`, and `WriteCallTest`.

The simulation and chaos had missed it: they never retried a batch, and their checker took a row's entries as concurrent. Their batches now repeat rows and are retried in the order of the statuses, and the checker requires their order. Without the fix, 5 of the first 20 seeds fail.

**Cost.** Reasoned. A batch without a repeated row has none. Otherwise each such entry has one more small object, and a status can wait for its row's others, until the call's deadline at most.
