# A server could confirm a call whose cancellation waited for a thread

**Found by.** Reading, during the work on [busy rows](../decisions/busy-rows.md). It was not seen on real processes.

**Symptom.** A client cancels a large batch, and writes one of its rows. The batch can then replace that write.

**Cause.** The events of a large call run on a pool, behind its handler, but the connection's thread handles ping acknowledgments. So the lease could be renewed behind a reset that the dispatcher had not yet seen.

**Fix.** Each attempt checks the call's gRPC context, which the connection's thread cancels, after it has read the lease. `RemoteCaller` carries both.

**Test.** `WriteCallTest.startsNoValidAttemptForARemoteCallerWhoseCancellationIsQueued`.

**Cost.** Reasoned: one check for each entry that is sent.
