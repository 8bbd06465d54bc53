# A new coordinator recovered logs cold while their standbys' heartbeats were queued

**Found by.** [The last run on 400 servers](../measurements/last-run-on-400-servers.md#after-the-fixes). **The fix has not run at that size.**

**Symptom.** After a silent rack with the active coordinator, 11 of 20 logs gave about 70% of their ranges to servers that were not their standbys. Those fetched 50 GB, and the heal took 35 s. The other nine logs were reassigned 1.5 s later, and all warm.

**Cause.** A new coordinator waited 2.5 s from its activation for first heartbeats, which name the standbys. Its event queue was about 2 s long, and [the steps of a recovery pass that queue](../decisions/event-thread-costs.md). So a seal that ended after the 2.5 s found most standbys missing, although all servers had connected.

**Fix.** The wait ends by an ordinary event, which follows every registration that arrived in time. That alone did not pass the test, because a session's heartbeat is read only after its registration has been handled. So while such a session exists, a second event ends the wait.

**Test.** `StandbyTakeoverTest.slowSuccessorAwaitsQueuedHeartbeats`; both cases fail without the fix.

**Cost.** Reasoned: if a live server does not reconnect, ranges without a standby wait longer by the length of the queue, and at most by twice that and one heartbeat interval.
