# A server that receives no large packet of the coordinator does not open its new ranges

**Found by.** The developer of the [fix for most servers](coordinator-host-drops-large-packets.md), in the simulation.

**Symptom.** A server's heartbeats reach the coordinator, but its assignments are lost. Those ranges stay closed until the network is repaired or another coordinator is active.

**Cause.** The coordinator yields only if that affects most servers, at least two, and they have received an earlier message of its term. It fences no server for it. Servers that start during the fault never count: in the independent check, two restarted servers of four prevented the yield.

**Why it is open.** For a minority, the coordinator cannot tell which host has the fault. A yield could replace a healthy coordinator, and a fence could end each healthy server in turn. A yield without an earlier message could repeat without end. A fix needs a probe with large packets from the standby to the servers, which was not attempted.

**Test.** `SlowTakeoverTest.healsIfTheOnlySurvivorReceivesNoMessagesOfTheActiveCoordinator`, expected to fail.
