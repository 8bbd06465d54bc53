# A loss in a fine rollup replaced a complete coarse summary

**Found by.** The extension of `model/rollup.pml` to a rollup of a rollup. The mutant `KEEP_CLOSED` is the former code.

**Symptom.** After an accepted loss, a fine rollup could not compute a summary again, because its samples had expired. The coarse summary changed from 20 samples to 19.

**Cause.** The loss also voided the coarse rollup's position, so it computed all closed intervals again. It consulted its source's skipped intervals only for those that it had not closed yet.

**Fix.** A checkpoint has the source's checkpoint version. When that changes, the shard closes all intervals again, which waits for the source's backfill and skips what that has skipped. A computation checks the version again before it writes.

The model takes the new version to reach all servers at once. A server whose routes lag behind the recovery of the fine rollup's range can still write a partial summary.

**Test.** `RollupTest.keepsACoarseSummaryAfterItsSourceHasLostExpiredOnes`.

**Cost.** Reasoned: after such a loss the coarse rollup waits for the fine one's backfill. A checkpoint has one more field.
