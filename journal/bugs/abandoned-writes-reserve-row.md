# Abandoned writes kept a busy row reserved for as long as the load lasted

**Found by.** The tester of [the fix for cancelled writes](cancelled-write-follows-later-write.md), on real processes.

**Symptom.** `froe-client` writes one row 200 times a second, and cancels each write after 100 ms. After one pause of the owner for 300 ms, no write succeeds again. In the simulation, calls of the Bigtable API with such a timeout did the same.

**Cause.** Every deferred write reserved its row for twice its whole wait, and at least 100 ms. The reservation of an abandoned write outlasted the timeouts of the next writes, which left reservations of their own.

**Fix.** In `WriteOrder`, only a write that an applied write has overtaken reserves its row, so reservations end when nothing is applied. From the second deferral on, the duration is twice the time since the last one, and at least 10 ms. By reasoning, the first change alone would leave a cycle: at each expiry an old write is overtaken, reserves the row for twice its timeout, and is abandoned. The safety check is unchanged.

**Test.** `LateRequestTest`: `resumesWritesOfABusyRowAfterCancellations` and `resumesWritesOfABusyRowAfterTimeouts`. Without the fix, four of their six cases have no successful write. On real processes the row returns to service.

**Cost.** By reasoning, a write that waited without a reservation, or whose round trip more than doubles, can be deferred once more. The round trip of a deferral still matters near a timeout. With the whole cluster on two cores of an overloaded machine, one run each: of 1,000 writes a second to one row, cancelled after 50 ms, 44% succeeded, and 90% before `froe-client` had deferrals. Of 200 increments a second, cancelled after 100 ms, 44% and 95% did without a fault, and 81% and 92% with the pause; without a warm-up, 18% did with the pause.
