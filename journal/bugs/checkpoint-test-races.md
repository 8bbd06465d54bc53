# A test's damage to a checkpoint raced with the rollup's own write

**Found by.** CI, after an unrelated change had shifted the simulation's times.

**Symptom.** `RollupTest.startsAgainFromADamagedCheckpoint` counted one backfill instead of two. Its summaries were right.

**Cause.** A breakpoint stops its task at the next blocking call, which is after the checkpoint's write has been sent. That write and the test's damage arrived in the same millisecond, and the new owner read the intact value.

A wrong guess was that the damaged bytes had been accepted, because they happen to parse. Refusing unknown fields did not change the result, and was not kept.

**Fix.** The test lets that write end before it damages the checkpoint. Its seed, faults and assertions are unchanged.

**Cost.** None.
