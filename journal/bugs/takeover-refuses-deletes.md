# A takeover without most servers made rule changes and some deletes wait for the operator

**Found by.** The independent test of the [fix for wrong clocks](wrong-clocks-on-most-servers.md), whose lower limit exposed it.

**Symptom.** With right clocks, the retention time lagged by 100 s after one ordinary takeover.

**Cause.** Without a clock quorum, a coordinator stopped recording the retention time, although it still had a confirmed time. Its successor did not count its own wait for a quorum either.

**Fix.** The recording continues, and a term's first retention time includes the monotonic time since the term's start.

**Test.** `RetentionTimeTest.changesARuleAfterATakeoverWithoutMostServers`.

**Cost.** None.
