# A delayed write of the released `froe-client` can erase a later write

**Found by.** The review of [the fix for late requests](late-attempt-erases-write.md); shown in the simulation, with a request of that client's form.

**Symptom.** A call of the `froe-client` of 6caa28a3 or 0.1.0 times out during a network outage. Its attempt arrives after the outage, and replaces what another client has written since.

**Cause.** That client sends no expiry with a blind write.

**Fix.** An owner refuses every write without an expiry, and tells its caller to upgrade the library. No server can serve that client safely. The request has no timeout, and the client cancels its RPC only after `client.attempt-timeout`, not when the call ends. Until then a server receives the same bytes and ping acknowledgments from a caller that has timed out as from one that still waits. It must refuse the first and apply the second. The client of 6d95c1a5 sends an expiry.

**Test.** `LateRequestTest`: `ignoresWriteOfReleasedFroeClientAfterItsTimeout` and `refusesConditionalWriteOfReleasedFroeClient`.

**Cost.** Programs with those clients can only read until they are rebuilt.
