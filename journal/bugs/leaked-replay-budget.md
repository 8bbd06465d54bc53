# An abandoned warm-up leaked the replay budget, and a later cold recovery never ended

**Found by.** The independent test of recovery.

**Symptom.** With no replay running, the `replays` budget showed up to 217 MB. After the next crash of another server, its ranges were still recovering after 100 s, with no error.

**Cause.** If the warm-up's log file was trimmed while it was read, its assemblers were never discarded. No replay could spill them, because they belonged to a second `ReplayMemory`, so the fetch threads waited forever for that memory.

**Fix.** The [warm-up is removed](warm-up-heap-exhaustion.md). Every byte of the budget now belongs to an assembler of the server's only `ReplayMemory`, which can spill it, and `RangeReplayer` finishes or discards each one.

**Test.** `ReplayBudgetTest.serverWithoutARecoveryHoldsNoReplayedEdits`.

**Cost.** That of removing the warm-up.
