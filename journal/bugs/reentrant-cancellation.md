# A batch whose listener cancelled it never completed

**Found by.** The independent check of the [fix for the order of a cancellation](cancellation-precedes-abort.md), which caused it.

**Symptom.** An `EntryListener` cancelled its `mutateRows` after a failed entry unless the future was done. With 5,000 entries, the future never completed, and only 1,885 entries got a status.

**Cause.** The future is not done during the abort, so each aborted entry's status cancelled again, and each cancellation started another abort. The stack overflowed, and the future accepted no other result.

**Fix.** Only the first cancellation aborts. A nested or concurrent one therefore completes the future while entries are still pending, so an attempt of a cancelled call gets a timeout of 0, which the owner refuses. The future is also cancelled if the abort throws. A lock would have been held around the listener.

**Test.** `WriteCallTest` and `CancellableFuturesTest`.

**Cost.** Reasoned: one volatile read for each entry that is sent. After a repeated cancellation, statuses can follow the future's completion.
