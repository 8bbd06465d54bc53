# A coordinator whose messages reached no server kept the election

**Found by.** A follow-up test of the [fix for the NameNode](namenode-host-drops-large-packets.md).

**Symptom.** The active coordinator's host dropped its outgoing packets of over 1,400 bytes, and two of four servers were killed. In one of two rounds, their ranges did not serve within 90 s, beside a healthy standby.

**Cause.** A coordinator judged itself by its log, [its mirror](stalled-coordinator-keeps-election.md) and the heartbeats. Its records were small, and heartbeats travel in the other direction, so all three worked. Nothing checked that its own messages arrived. Both survivors lost their streams one keepalive timeout after the assignments. Reasoned: one large packet blocked each connection, and each new stream starts with a snapshot, which is as large.

**Fix.** A heartbeat has the index of the last received message. A coordinator yields if most servers reach it for 20 s without receiving an outstanding message. A server counts only once it has received a message in this term, so a successor with the same fault does not yield in turn. A server's silence and a stall of the mirror do not count.

**Rejected.** The existing `applied_index`. It also waits for a server's schema changes, so a healthy coordinator could yield.

**Test.** `SlowTakeoverTest.yieldsOnceIfMostServersReceiveNoMessages` and `keepsTheElectionIfOneServerReceivesNoMessages`. Four more rounds of the original case healed within 1 s and needed no yield, so they do not test the fix. With packets of over 300 bytes dropped from the coordinator's port, nothing healed in 75 s without the fix. With it, two rounds healed in 21 s, with one yield each.

**Cost.** One field of `Heartbeat`.

**Limit.** The fault had to affect most servers, and at least two, until [a later fix](server-receives-no-assignments.md).
