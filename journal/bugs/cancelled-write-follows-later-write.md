# A cancelled write of `froe-client` can erase a later write

**Found by.** The review of [the fix for timeouts](timed-out-write-follows-read.md); shown in the simulation.

**Symptom.** A program cancels a write that is delayed in the network, and writes the row again. The first write arrives within `client.attempt-timeout`, and replaces the second.

**Cause.** A cancellation completes the future at once, while its attempt is still valid. A timeout or a close waits for the expiry.

**Fix.** Each attempt of `froe-client` states that its caller waited when it was sent, so the owner applies the [deferral](write-follows-closed-connection.md) of the Bigtable API to it. A write that another write of its row has overtaken returns to the client, which repeats it unless it is cancelled. Holding the client's own later requests would not cover other clients. A [read](delayed-write-follows-read.md) does not stop the cancelled write.

**Test.** `LateRequestTest`: `ignoresWriteOfFroeClientAfterItsCancellation` and `ignoresConditionalWriteOfFroeClientAfterItsCancellation`.

**Cost.** Reasoned. Concurrent writes of one row, and a batch's later entries for a row, take one more round trip and at least 1 ms, and newer writes of that row wait for them. A write whose round trip exceeds 2 s can time out on a busy row. Every write updates the server's table of row times.
