# Concurrent oversized reads of metrics were repeated for 25 s

**Found by.** A tester of the core, who checked [the earlier fix](oversized-read-blocks-queries.md).

**Symptom.** Four concurrent reads that could never fit each got 503 after 25 s instead of 400. A read that fitted waited behind them.

**Cause.** The reads that wait for the thread of large reads keep their requests in the `queries` budget. The running read failed just below the limit, and waited for memory that is freed only after it ends.

**Fix.** The running read counts the memory of the queued ones as its own, up to an eighth of the budget. The bound keeps a long queue from giving ordinary reads a permanent error.

**Test.** `CollectorsIT.refusesAReadWhoseResponseDoesNotFitBesideItsSeries`, with three concurrent reads.

**Cost.** Reasoned: a read that is within the queued bytes of the limit, usually 64 KB for each queued read, gets 400 instead of 503 after 25 s. If the queue holds over an eighth of the budget, an oversized read still waits for its deadline.
