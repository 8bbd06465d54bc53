# A timeout of a dependent stage dropped a page of changes or rows

**Found by.** An independent check of the fix for [timed-out calls](timed-out-write-continues.md), on real processes.

**Symptom.** `readNextChanges().thenCompose(process).orTimeout(400 ms)` skipped 19 of 20 changes, and `thenAcceptAsync` 11. `RowScanner` and `QueryScanner` had the same gap between a read's completion and an asynchronous function. `mutateRows(...).thenApplyAsync(f)` reported `TimeoutException` for applied batches.

**Cause.** A timeout waited for the operation, but not for the stages that consume its result. It completed an asynchronous stage before its function ran, and it skipped every `thenCompose` function. `ChangeReader` refused each cancellation, so its timeouts always fell into that gap.

**Fix.** `PendingWork` records whether a stage's graph holds a scanner's page, or the outcome of an operation that refused the cancellation. The program's completion is then dropped, unless the stage also waits for something that gives no result. A `thenCompose` function that receives a page is called, and the completion applies to what it returns.

Calling every `thenCompose` function was rejected by reasoning: a loop of writes, each of which refuses the cancellation, would never stop. For the same reason a `ChangeReader` now accepts the cancellation of a read that has no page yet. Its cursors have not moved then.

`applyToEither`, `acceptEither` and `runAfterEither` did not stop their other side. They now stop both, and deliver the first outcome that is not their own cancellation.

**Open.** A `thenCombine` whose other side is cancelled or pending has no result, so the page is only in the read's own future. Such a stage can report a `CompletionException` with a cancellation instead of the `TimeoutException`.

A stage's timeout that fires after a write has completed is an ordinary timeout, since a slow function must stay bounded. In a rerun with about 2,300 batches of each kind, `TimeoutException` came with an applied write 27 times for `thenApplyAsync` and 36 times for `thenCombine`, and never for the write's own future, `copy` or `thenApply`. No write was applied late.

That cannot be fixed while a timeout bounds a function. After the write's completion, the stage has only two outcomes: the function's result, which may never come, and the program's own exception. Waiting for a queued function would let a stuck executor hang every timeout. `ClientFutureTest.reportsAWriteThatCompletedBeforeTheTimeoutOfItsQueuedStage` is expected to fail.

A `handle` function also runs after a timeout, and a call that it starts is a new one. Skipping it would skip the program's cleanup.

**Test.** `ClientFutureTest.deliversAPageThroughQueuedStages` and its neighbors, and `ProgramCompletionTest.everyScannerDeliversItsPageToAQueuedStage`. Two tests that expected `ChangeReader` to refuse a cancellation now expect the next read to deliver the changes.

**Cost.** Reasoned: a timeout does not end a stage whose function is queued or running with a page. A `thenCompose` loop over a scanner stops only at a read that has to wait.
