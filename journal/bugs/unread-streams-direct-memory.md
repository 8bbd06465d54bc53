# Responses to calls that were already reset had no memory limit

**Found by.** The independent stress test, which saw it once, and a review of the code.

**Symptom.** 250 ReadPages streams that their client did not read exhausted a server's direct memory.

**Cause.** Probably this, which a unit test shows: `UnsentResponseLimiter` stopped counting a call when it requested the reset. The network thread frees the buffers only later, and meanwhile answers more requests of this and other streams. The original run was not repeated.

**Fix.** A call that is reset sends no further message, and its bytes count until its stream has closed. Above three times the limit, a call is reset as soon as it stalls.

**Test.** `UnsentResponseLimiterTest.boundsResponsesWhileTheNetworkThreadIsTooBusyToFreeThem`.

**Cost.** Reasoned: during such a burst, the large response of a fast client can be discarded too.
