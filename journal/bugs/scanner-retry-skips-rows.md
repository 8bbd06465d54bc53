# A scanner that was called again after a failure skipped rows

**Found by.** The independent test of the clients. [Making the scanner resumable](scanner-keeps-failed-prefetch.md) introduced the first case.

**Symptom.** `readRemainingRows` failed with `UNAVAILABLE`, and its repeat succeeded with 1,000 of 2,000 rows. A call of `readNextRows` that the program cancelled or timed out lost its page in the same way.

**Cause.** The scan advanced when a call consumed a page, although the rows were only in that call's list.

**Fix.** `RowScanner` keeps the pages of a call until it has completed that call's future itself, and runs one call at a time. An exception of a visitor fails all later calls, because a part of its page was visited.

**Test.** `ClientFaultTest`: `returnsTheRowsOfAFailedCallInTheNextOne`, `returnsTheRowsOfACancelledCallInTheNextOne` and `continuesNoScanAfterItsVisitorHasFailed`.

**Cost.** Reasoned: `readRemainingRows` holds the encoded pages beside the rows until it returns.
