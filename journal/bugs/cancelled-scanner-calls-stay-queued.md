# Cancelled reads of `froe-client` delayed or failed later ones

**Found by.** A lead of an independent test, shown in the simulation.

**Symptom.** During an outage, a call of a `RowScanner` outlasted its timeout if earlier calls had been cancelled. Cancelled calls of `readRows` filled the hold buffer, so a new read failed instead of waiting for the recovery.

**Cause.** Each cancelled call still requested its page when its turn came, and waited for a whole timeout. Nothing cancelled the pages of `readRows`.

**Fix.** A call that has ended before its turn is skipped, and `readRows` cancels its pages when it ends. A scanner keeps the page of a running call, so that a program that polls with a short timeout makes progress.

**Test.** `ClientFaultTest`: `waitsForNoTimeoutOfAScannerCallThatWasCancelledBeforeItsStart` and `freesTheHoldBufferOfCancelledReads`.

**Cost.** None.
