# Full scratch disks block a recovery

**Found by.** An independent check of the limits.

**Symptom.** `node.directory` is full on every server, and a dead server's log exceeds the survivors' memory for split outputs. Its ranges stayed closed until there was space. Nothing was lost.

**Cause.** Outputs beyond `split.worker-memory-fraction` need a scratch file, and stay until the whole log retires. An owner split a span itself only after failed fetches, and stored that output too.

**Fix.** A worker that cannot write its scratch file reports a fallback output without blocks. From the task's third attempt, the coordinator lists it, and each owner splits that span itself. An owner that cannot store its own output passes the blocks straight to its replays. Owners still check the coverage of the log, so the fallback cannot omit an edit. Evicting fetched outputs was rejected: a worker does not know which owners are yet to come.

**Test.** `SplitFaultTest.recoversWhileEveryScratchDiskIsFull`.

**Cost.** Reasoned: each owner reads such a span whole, and streams one span at a time. `FailedAttempt` and `TaskOutput` each have a new field. Workers set them only after finalization, so until then such a recovery still waits for space.

**Open.** Before finalization an owner may run the previous release, which ignores `needs_local_split`, and so would not split that span itself. `SplitFaultTest.recoversBeforeFinalizationWhileEveryScratchDiskIsFull` is expected to fail.
