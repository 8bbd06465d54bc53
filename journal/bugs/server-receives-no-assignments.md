# A server that received no large packet of the coordinator did not open its new ranges

**Found by.** The developer of the [fix for most servers](coordinator-host-drops-large-packets.md), in the simulation.

**Symptom.** A server's heartbeats reached the coordinator, but its assignments were lost. Those ranges stayed closed until the network was repaired or another coordinator was active.

**Cause.** The coordinator yielded only if that affected most servers, at least two, and they had received an earlier message of its term. For a minority, it could not tell which host had the fault: the other servers might merely have had no large message.

**Fix.** When a server has been stalled for 3 s, every other server gets a message with 16 KiB of padding. If the coordinator is at fault, most of them stall too, and it yields. If half of all servers confirm it, the stalled one is fenced, and stays evicted while it receives nothing. A lone server, a new one, and one that had the previous term's routing now count toward a yield. Others count after 3 minutes, which bounds the takeovers under a fault of every coordinator. The time for which a snapshot waits for the sender's budget is no stall.

**Rejected.** Both by reasoning. A probe from the standby, which was first thought necessary, needs a call between coordinators, and a standby. Large pings to the servers' ports use other connections than the sessions, so a fault of the coordinator's port would have fenced healthy servers.

**Test.** `SlowTakeoverTest`: `healsIfTheOnlySurvivorReceivesNoMessagesOfTheActiveCoordinator`, `replacesTheOnlyServerThatReceivesNoMessages` and `yieldsIfMostServersHaveReceivedNothingInItsTerm`. On a local cluster, nftables dropped packets of over 1,400 bytes from the active coordinator's port, and three of four servers were restarted. In one run each, all ranges served after 32 s with the fix, and not within 75 s at 6d95c1a5.

**Cost.** One field that earlier servers ignore, and one catalog record for each probe, because heartbeats confirm only an index.
