# A cancelled write of `froe-client` can erase a later write

**Found by.** The review of [the fix for timeouts](bug-timed-out-write-follows-read.md); shown in the simulation.

**Symptom.** A program cancels a write that is delayed in the network, and writes the row again. The first write arrives within `client.attempt-timeout`, and replaces the second.

**Cause.** A cancellation completes the future at once, while its attempt is still valid. A timeout or a close waits for the expiry.

**Open.** No fix has been tried yet. The client could hold its own later requests for that row until the expiry. Other clients' writes would need the [deferral](bug-write-follows-closed-connection.md) of the Bigtable API.

**Test.** `LateRequestTest.ignoresWriteOfFroeClientAfterItsCancellation`, expected to fail.
