# The first attempt of a repeated DropRowRange deleted later writes

**Found by.** The independent check of recorded histories.

**Symptom.** After `UNKNOWN` the caller repeated the drop, as documented, and wrote a row. The first attempt arrived after an outage of 2 s and deleted it.

**Cause.** The timeout of the attempt started again at its arrival, and a drop has no token.

**Fix.** The attempt [expires](late-attempt-erases-write.md), and `UNKNOWN` is reported only after that. For a call that ends in another way, the range refuses a drop whose caller was last confirmed before an overlapping drop, or before the range opened. The forwarder sends it again only while the client still answers.

**Test.** `LateRequestTest`: `ignoresAttemptThatReachesTheOwnerAfterTheDeadline`, `ignoresDropThatIsRepeatedBeforeItsAttemptExpires` and `reportsUnknownOutcomeOnlyAfterItsAttemptHasExpired`.

**Cost.** Reasoned. Concurrent drops of the same rows complete a few at a time. `UNKNOWN` comes up to a lease later; for a conditional write, or in `froe-client`, up to `client.attempt-timeout` later.
