# A write that `FroeClient.close` had failed could erase a later write

**Found by.** The search for further [late requests](late-attempt-erases-write.md); shown in the simulation.

**Symptom.** A program closed its client while a delete was delayed in the network. The call ended with `UNKNOWN`, the row was written again, and the delete then removed it.

**Cause.** The close failed each call at once, although its attempt stayed valid for `client.attempt-timeout`.

**Fix.** Such a call fails when its attempt has expired. The client's timer thread ends after that.

**Test.** `LateRequestTest.ignoresWriteOfFroeClientAfterItsClose`.

**Cost.** Those futures complete up to `client.attempt-timeout` after the close, which itself does not wait.
