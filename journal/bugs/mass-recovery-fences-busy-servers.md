# Saturated servers were fenced during the recovery from a power loss

**Found by.** A run on 400 servers.

**Symptom.** With over 100 recoveries open, four working servers were fenced for pings of 358 to 950 ms, against about 70 ms of their peers, and one as partitioned from dozens. Their hosts were at most 3% idle before the verdicts. Each fence added a recovery.

**Cause.** [A busy node](busy-servers-fenced.md) was excused only up to 500 ms or 20 times its peers, with a punctual timer and fast connections, and if a third of its failed connection attempts were shown to be late. A saturated host misses these conditions without any fault. The log does not show which one each server missed.

**Fix.** A *mass recovery* lasts while the logs of at least three servers, and of more than a tenth of the number of live ones, are needed after a fence of the last 5 minutes. A server whose host Froe then saturates may take 2 s for its pings, whatever its timer and its fastest connection show. One late connection attempt in a round excuses the failed ones. The rules for silence, stalled logs and all other hosts are unchanged.

A sixth server had pings of 3 s on a host that lost 60% of its time, and would still be fenced.

**Test.** `BusyNodesTest.sparesASaturatedServerUntilAMassRecoveryEnds` and `evictsAFaultyServerDuringAMassRecovery`.

**Cost.** Reasoned: a slow or lossy link of such a saturated host can be found only when the mass recovery ends.
