# A delete on a slow link was applied after its timeout

**Found by.** The independent check of the fixes for late requests.

**Symptom.** With a delay of 1.5 s from the client to the server, a delete was applied after its timeout of 2 s, and erased a later write.

**Cause.** The client acknowledged the ping while it still waited, but the timeout counted from the request's arrival.

**Fix.** The age of the last acknowledged ping is subtracted from the timeout of each write and administrative change.

**Test.** `LateRequestTest.*WhoseSlowLinkHasUsedUpItsTimeout`.

**Cost.** Reasoned: on an idle connection, a write needs a timeout of two or three round trips, and an administrative change of up to five. A held write with a short timeout can end up to 375 ms earlier.
