# The second ping made writes of distant clients fail

**Found by.** The independent check of the [change that added that ping](google-java-cancel-follows-ping.md), on real processes.

**Symptom.** A client with a round trip of over 500 ms could not write a busy row. On an idle connection, a write failed if its timeout was shorter than about four round trips. No write was lost.

**Cause.** A deferred write awaits the unanswered confirmation and a new one, now four round trips, but reserved its row for at most 2 s. Both pings also counted as the request's time in transit, and so shortened its timeout a second time.

**Fix.** A reservation lasts up to 4 s. Only the longer of the two round trips counts as time in transit.

**Test.** `LateRequestTest.completesWritesOfABusyRowOverALinkWithSlowConfirmations`, in which one simulated ping takes the time of both, and `Http2PingerTest.countsOnlyTheLongerRoundTripAsTimeInTransit`.

**Cost.** Reasoned: an abandoned write of such a client can hold its row for 4 s. On an idle connection, a write still needs a timeout of over three round trips.

**Second fix.** Round trips from 0.8 s still failed on a busy row: a hold ended after 3 s, and then awaited another confirmation. Now a deferred write keeps its confirmation across holds, confirmations overlap, and each attempt states how long its caller's take, which its reservation covers from the first deferral on. A distant connection stays confirmed for 5 minutes, so only its first write needs three round trips. `BusyRowTest.completesDistantDeleteBesideCommutingWrites` passes with a round trip of 5 s. The simulation now sends both pings, and `CallerLeaseTest` replaces `Http2PingerTest`. An abandoned conflicting write holds its row for six round trips and 100 ms.

**The same kind.** On saturated cores, writes with timeouts of 3 to 5 s ended with `UNKNOWN` before half of that time. A slow connection has a long lease, so the age of its last ping could exceed half of the timeout, and all of it counted as time in transit. Now at most one round trip and a quarter of the timeout do, up to 375 ms. Our first guess, one stalled ping, was wrong: its test passed without the fix, because that lease expires and is renewed first. `BusyRowTest.completesWriteWhosePingStalledOnASlowConnection` shows the cause in the simulation; the run on saturated cores was not repeated. Administrative changes keep the whole age, because nothing else orders them against later writes.
