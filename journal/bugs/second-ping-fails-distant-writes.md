# The second ping made writes of distant clients fail

**Found by.** The independent check of the [change that added that ping](google-java-cancel-follows-ping.md), on real processes.

**Symptom.** A client with a round trip of over 500 ms could not write a busy row. On an idle connection, a write failed if its timeout was shorter than about four round trips. No write was lost.

**Cause.** A deferred write awaits the unanswered confirmation and a new one, now four round trips, but reserved its row for at most 2 s. Both pings also counted as the request's time in transit, and so shortened its timeout a second time.

**Fix.** A reservation lasts up to 4 s. Only the longer of the two round trips counts as time in transit.

**Test.** `LateRequestTest.completesWritesOfABusyRowOverALinkWithSlowConfirmations`, in which one simulated ping takes the time of both, and `Http2PingerTest.countsOnlyTheLongerRoundTripAsTimeInTransit`.

**Cost.** Reasoned: an abandoned write of such a client can hold its row for 4 s. On an idle connection, a write still needs a timeout of over three round trips.

**Open.** In the independent check of this fix, round trips of 0.5 and 0.7 s passed on a busy row, and those from 0.8 s did not: a hold ends after 3 s, and then awaits another confirmation. That limit is the price of the second ping, which prevents a lost write. Keeping the confirmation across holds was not tried; it would only raise the limit to 1 s. `completesWritesOfABusyRowWhoseConfirmationsOutlastAHold` is expected to fail.
