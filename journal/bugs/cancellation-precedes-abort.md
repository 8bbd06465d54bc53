# A cancelled batch replaced a write that followed the cancellation

**Found by.** The independent check of the [fix for cancelled writes](cancelled-write-follows-later-write.md).

**Symptom.** A program cancelled a large `mutateRows`, and wrote one of its rows from a dependent stage of the future, or from a thread that had awaited it. A queued entry was sent afterwards, and replaced that write: in 7 of 9 runs with a slow stage.

**Cause.** The future was cancelled first, which runs its stages and wakes its waiters, and the entries were aborted second. Derived futures passed a cancellation on in the same order.

**Fix.** Every future of a write comes from `CancellableFutures.createFuture`, which stops the work before it shows the cancellation.

**Test.** `CancelledBatchTest` and `CancellableFuturesTest`.

**Cost.** Reasoned: one more stage for a converted result.
