# Rollups with many groups on one server fail each other

**Found by.** An independent check of [the fix for many groups](rollup-fails-for-many-groups.md).

**Symptom.** Four rollups of 10,000 devices, with keys `day#device`, stayed `FAILING` without a row on a server of 512 MB. Created one after another, they finished.

**Cause.** `ChunkReader` divides the groups only once it has half of the `queries` budget. With three or more readers the budget is full before that, and each starts again.

**Fix.** A shard that needs over an eighth of the budget joins its server's `LargeComputationQueue`. Only the first computes, for one round; the others skip their rounds and hold neither memory nor a thread.

A backfill also divides its span near the present first. Halving it from 1970 read the samples 19 times for hourly summaries, while the others waited.

**Still open.** They finish one after the other, and slowly. A server with several tables paces costly pages, at 1.2 s each in the simulation's heap of 16 MB, and each of six rollups of 4,000 groups needs over 20 pages.

**Test.** `RollupTest.finishesSeveralRollupsOfManyGroupsWithoutPacing`. `finishesSeveralRollupsOfManyGroupsOnOneServer` allows two minutes with the default pacing, and is still expected to fail.

**Cost.** Reasoned: large computations of one server no longer overlap, and a queued shard lags until its turn.
