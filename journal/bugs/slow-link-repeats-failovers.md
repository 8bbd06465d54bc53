# A slow link between the control hosts caused failovers without end

**Found by.** A reading of the code. A test with sockets shows the standby's decision; the whole cycle was not run.

**Symptom.** A standby replaces a leader that answers slowly only across their link. The replaced process returns as the standby, and does the same.

**Cause.** The witnesses show that the standby is fast, and not that the link is.

**Fix.** Slowness counts only if this standby has seen the leader fast, or reaches a ZooKeeper server on its host quickly. A slow link thus costs one failover. Silence already had such a rule.

**Test.** `PortMonitorTest.sparesLeaderBehindALinkThatWasSlowFromTheStart`.

**Cost.** Reasoned: a leader whose whole host was slow before its standby started is not replaced for slowness.
