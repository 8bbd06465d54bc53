# A scanner reported an outage that had ended, and could not continue

**Found by.** A lead of the independent test of clients, shown in the simulation.

**Symptom.** A page that was requested ahead timed out while the program was busy. Every later call of that `RowScanner` failed at once.

**Cause.** `PageScanner` kept the failed future.

**Fix.** Each call first requests the failed pages again.

**Test.** `ClientFaultTest.continuesScanWhosePrefetchFailedDuringAnEndedOutage`.

**Cost.** Reasoned: a prefetched page with a permanent error is read again at each call until the scan reaches it.
