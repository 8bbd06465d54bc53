# A finalization succeeded although a server had not heard of it

**Found by.** `simulate --seed 130001178` on `6f2306fa`.

**Symptom.** The server refused the features of the new version with `FAILED_PRECONDITION` until it reached a coordinator.

**Cause.** The command ignored the timeout of its wait for the servers, and its retry on a successor did not wait at all.

**Fix.** Every call waits until all live servers have applied the version, and otherwise gets `UNAVAILABLE` with their names. Until the command succeeds, such a server still refuses.

**Test.** `FinalizationTest.succeedsOnlyWhenEveryServerHasTheVersion`.

**Cost.** Reasoned: the command waits until an unreachable server returns or is fenced.

**Also fixed.** Under a coordinator of 97f906be, `admin version` printed `finalized: true`, because it took the newest version from that coordinator. It now uses its own if that is higher (`OldNodeIT`).
