# The recovery warm-up exhausted the heap after plain writes of rows with long keys

**Found by.** The independent test of recovery.

**Symptom.** After 66 MiB of rows with a key of 600 bytes and 500 small cells, their server exited with `OutOfMemoryError`.

**Cause.** To get its recovery code compiled, a server replayed a part of its own log. It limited that part in log bytes and never enforced the `replays` budget, but each replayed cell repeats its row key: 30 MB became 1.1 GB.

**Fix.** The warm-up and `split.warm-up-size` are removed. It was a second replay path, which only served speed and also [leaked its budget](leaked-replay-budget.md).

**Test.** `ReplayBudgetTest.serverWithoutARecoveryHoldsNoReplayedEdits`. The test of the warm-up itself is removed with it.

**Cost.** A server's first recovery runs partly in the interpreter. This was not measured again. When the warm-up was [added](../decisions/heal-time.md), a cold heal of 6.8 GB took 11.8 s without it and 7.6 s with it, which overstates its gain.
