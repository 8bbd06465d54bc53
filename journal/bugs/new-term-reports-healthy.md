# A new coordinator reported `healthy` beside unavailable ranges

**Found by.** An independent check on real processes.

**Symptom.** Both coordinators were killed, a server was paused, and a coordinator started. For 5 s the verdict said that all requests are served. It also omitted a dead standby for 5 s after a takeover.

**Cause.** The verdict ignores ranges that have not served for under 5 s, as in a move. A new term measured that time from its own start. It likewise gave a standby 5 s to report.

**Fix.** A range that has not yet served in this term counts at once. An active coordinator that knows of another reports `no_standby_coordinator` until that one has reported.

The first fix counted all unavailable ranges at once while a live server was not connected. A move beside a disconnected server was then `critical`, and a connected server's unopened ranges still passed as `healthy`.

**Test.** `VerdictBuilderTest.reportsRangesOfAnEarlierTermAtOnce` and `ignoresMovingRangeBesideADisconnectedServer`. `TermConditionTest` takes their input from a real coordinator. `VerdictBuilderTest.isDegradedAfterTakeoverUntilAKnownStandbyReports` covers the standby's rule.

**Cost.** After a takeover, the verdict stays `critical` until every range has been reported as serving, and `degraded` until the standby's next report.
