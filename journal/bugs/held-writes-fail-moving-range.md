# Writes held for a dead server failed the writes to a healthy range that moved

**Found by.** A lead from reading `HoldQueue`; shown in the simulation.

**Symptom.** While the hold buffer was full, a write to a range of another server got `UNAVAILABLE` during that range's move.

**Cause.** A range pauses writes during its last flush, and answered them as if it were recovering. They therefore missed the buffer's reserve for moving ranges.

**Fix.** The rejection says that the range serves, and such writes use the reserve. That also covers a write to a row that a conditional write has reserved.

**Test.** `FullHoldBufferTest.failsNoWriteToAHealthyRangeThatMoves`.

**Cost.** One field in the protocol.
