# A NameNode outage postponed the next count of replicas

**Found by.** Two independent tests of the core, each once. A script did not repeat it.

**Symptom.** The verdict reported missing replicas for one to two minutes after a NameNode had returned, although all DataNodes ran.

**Cause.** By reading: the interval was a multiple of the last scan's duration, which included its wait for the NameNode. That scan ended before all block reports had arrived, so its deficits stayed. A real deficit could equally stay unrepaired for up to 5 minutes.

**Fix.** The interval follows the shorter of the last two scans.

**Test.** `ReplicaMonitorTest.keepsItsIntervalAfterAScanThatWaitedForTheNameNode`, in the simulation.

**Cost.** Reasoned: one more scan after a takeover, or when scans become slow. The false deficit can still show for one interval.
