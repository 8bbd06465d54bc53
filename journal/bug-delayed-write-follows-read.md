# A write of the Bigtable API can appear after a read that followed its call

**Found by.** The independent test of [the fix for timeouts](bug-timed-out-write-follows-read.md).

**Symptom.** A write was delayed for almost its whole timeout of 200 ms. In 82 of 211 timeouts, the next read missed it and a later one had it. A broken connection has the same effect.

**Cause.** The attempt expires later than the client's own deadline, because the server underestimates its time in transit. Only a later write of the row stops it sooner, and a read does not.

**Open.** No fix has been tried yet. For timeouts, the expiry could use the age of the ping at the request's arrival.

**Test.** `LateRequestTest.ignoresUnexpiredAttemptAfterALaterReadOfItsRow`, expected to fail, shows the broken connection.
