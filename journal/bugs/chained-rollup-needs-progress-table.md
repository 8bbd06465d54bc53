# A rollup of a rollup stopped without the progress table

**Found by.** An independent check of [the fix for skipped intervals](oldest-summaries-are-partial.md), which caused it.

**Symptom.** After `froe-rollup-progress` was deleted, a coarse rollup closed no further interval.

**Cause.** It waits for its source's checkpoints, and only `rollup create` created their table.

**Fix.** A shard that finds no such table creates it before it saves its checkpoint. A refusal of the deletion would not cover a rollup that is undeleted later.

**Test.** `RollupTest.continuesACoarseRollupAfterTheProgressTableIsDeleted`.

**Cost.** To remove that table for good, delete the instance's rollups first.
