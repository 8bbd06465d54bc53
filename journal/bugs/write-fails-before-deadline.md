# A write got its error well before its deadline

**Found by.** Two independent reviews, and later checks on starved cores.

**Symptom.** With timeouts of 3 s, writes of 97f906be got `UNKNOWN` with "the deadline passed" after 1.2 to 1.5 s. After [a first fix](second-ping-fails-distant-writes.md), writes still failed 0.6 to 0.7 s early.

**Cause.** A server took the age of a connection's last ping as the request's time in transit, and ended the call that much earlier. The first fix limited that to the shortest round trip and 375 ms. That still exceeds a tenth of a short timeout, even on a healthy connection whose last ping is 350 ms old. On starved cores the shortest round trip is long too.

**Fix.** The estimate now only makes the write's attempts expire, at the same time as before, so no write is applied later than it was. The status waits until the last tenth of the timeout. If the connection's shortest round trip is longer, it is sent that much earlier, but at most by a quarter of the timeout. An attempt that is answered meanwhile reports OK or `UNAVAILABLE` instead of `UNKNOWN`.

A write that is not sent when its attempts expire only waits for its error. Letting it continue was rejected by reasoning: a request that really was delayed could then be applied after its client's own timeout.

**Not a bug.** A write that its role forbids ends as `UNKNOWN` when the client changes to a relay. By reading, its direct attempt has timed out first. That attempt's outcome is unknown, and a relay's refusal says nothing about the roles that the owner has.

**Test.** `BusyRowTest.failsNoWriteBeforeTheLastTenthOfItsTimeout`. In one run on four cores, all servers and coordinators and two DataNodes were killed and restarted, beside eight writers of three rows with timeouts of 3 s. The last read failed after 28.1 s and the last write after 28.5 s, and none with "the deadline passed".

**Cost.** Reasoned: if a request was delayed by more than that margin, its client now sees its own timeout instead of Froe's status.
