# After one large append, a range refused new writes whose tokens were within the window

**Found by.** The independent test of the clients.

**Symptom.** After an append of 21 MiB, a new API token with a start time 5 minutes ago got `FAILED_PRECONDITION`, and a `froe-client` whose clock was 5 minutes behind could not write.

**Cause.** The append's saved result made the server forget idle clients. That raised the range's only horizon to about the present, and the horizon rejects every older token.

**Fix.** API tokens have a horizon of their own, which only the end of the window raises. For Froe's own tokens, the rejection carries the owner's time, and the client dates its new tokens no earlier. A token whose earlier attempt may have been applied keeps its time. Exempting first attempts from the horizon was rejected, because a first attempt can arrive after its resend.

**Test.** `TokenTableTest.acceptsOlderExternalTokensAfterForgettingAnIdleClient`, and `TokenHorizonTest`.

**Cost.** Version 2 of the token table, and one field in a rejection. An older `froe-client` ignores that field, and still waits for its clock.
