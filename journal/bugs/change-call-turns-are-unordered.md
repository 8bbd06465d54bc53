# Among too many ReadChangeStream calls, one can wait long for its turn

**Found by.** Simulation seed 120002242 on `f1c5f52d`, which reported `WRONG_CHANGE_STREAM`. Seed 140000614 on `c2856d31`, the only failure of 1,000 new seeds, has the same symptom, also without 00c9b5c6.

**Symptom.** Ranges of 6 KB had left 103 partitions, each with its own call. The four servers had heaps of 512 KB, whose budget for change readers holds a few calls. One partition still lacked a change after the run's 60 s. With a longer wait, all readers were complete and right after 144 s.

**Cause.** A refused call ends the oldest one, but the freed memory goes to whichever call arrives next. The turns therefore have no order, and the wait has no bound.

**Fix.** The server remembers up to 4,096 refused readers by a hash of their table and partition, in the order of their first refusals. Free memory is kept for the earlier ones that have called within 2 s. Clients need no ticket for that.

**Open.** Readers of the same partition share a position, so their turns are random: 2 of 400 were unserved after 50 s on real processes. One that backs off for longer than 2 s has no memory kept. Neither wait has a bound.

An attempt gave each reader its own hash from its first turn on, as a hash of the whole request would by its continuation tokens. Of 80 readers for 4 slots, 19 then had a turn within a minute, against 67 with the shared position: all new readers send the same request, and so get one turn in each round of the others. It was undone. The client's address was rejected by reasoning, because pools and proxies change it between calls and share it between readers. Equal requests need a ticket, which Google's clients would not return.

**Test.** `ChangeCallSlotsTest.admitsEachReaderOfTwentyTimesTheBudgetWithinAMinute`. `admitsEachOfManyReadersOfOnePartitionWithinAMinute` is expected to fail.

**Cost.** Reasoned: up to 400 KB of heap while calls are refused. Memory can stay unused for 2 s after a refused reader has gone to another server.
