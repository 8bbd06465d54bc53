# A replay loaded every expired token of the backlog, and the new owner ran out of memory

**Found by.** The independent test of recovery.

**Symptom.** After a crash with 6.6 million unflushed writes, each with an expired API token, the survivor exited with `OutOfMemoryError`.

**Cause.** An owner keeps the tokens of one window, but its log has those of all unflushed edits. The replay merged them all, outside every budget, and the range and its first flush copied them.

**Fix.** The replay expires the tokens of each block and run before it merges them, which raises the table's horizon, so they are still refused. The rest counts in the `tokens` budget, and then with the recovered run. Loads and compactions of saved tokens had the same mistake, and now expire file by file.

**Test.** `StandbyStoreTest.replacesExpiredTokensByAHorizon`. Cold replays use the same method.

**Cost.** One pass over the tokens of each block, by reasoning.
