# The oldest summaries of a rollup can be partial

Found by reading. Each case gives a summary that looks complete, against I14.

## Fixed: a rollup of a rollup

**Symptom.** A fine rollup backfilled slowly or lagged by its samples' max-age, and skipped the intervals that had expired meanwhile. A coarser one summed the others.

**Cause.** It could not tell a skipped interval from an empty one, and closed its intervals by the clock alone.

**Fix.** Each checkpoint lists the intervals that its passes have skipped. A coarser rollup closes an interval only when the checkpoints of all its source's shards have computed or skipped each part of it. If one was skipped, it skips the whole interval, and lists that for the next level.

A shard without a checkpoint lists all expired intervals, so a lost checkpoint can only omit summaries. No summary is ever deleted for a skip.

**Rejected.** Spans in the catalog need a call and a schema change, and alone do not suffice: the coarse rollup may already have written a part of the interval. Deleting that is unsafe, since a shard that has lost its checkpoint cannot tell whether it has skipped its whole history.

**Test.** `RollupTest.omitsACoarseIntervalThatItsSourceHasPartlySkipped` and `omitsOnlyTheCoarseIntervalsThatAStalledSourceHasSkipped`.

**Cost.** Reasoned: each coarse shard scans its source's checkpoints once for each interval, and each second while it waits. It shows nothing until its source's backfill has ended, and lags with its source's slowest shard. After a fine rollup has lost its checkpoints, as by an accepted loss, an undelete or a time as a replica, coarse intervals that are not yet closed and start before the oldest sample get no summary. A checkpoint has two more fields.

## Fixed: wrong clocks

**Symptom.** All clocks were two days ahead during a restart. After their correction, the interval that had been open never got its summary.

**Cause.** It had looked expired, and its shard had closed it.

**Fix.** A shard whose closed time is over a minute ahead of the clock reopens the intervals that it has skipped too early, and backfills.

**Test.** `RollupTest.computesTheIntervalsThatWrongClocksMadeLookExpired`.

## Fixed: a replica

**Symptom.** A table was replicated after its max-age had been raised. A new rollup of the replica summarized the interval in which the expired samples ended.

**Cause.** A replica has only its own changes of GC rules.

**Fix.** Its families get `peer_expired_micros`, the time up to which the primary's earlier rules expired cells. That is one more stored field.

**Test.** `RollupTest.omitsAnIntervalThatHadPartlyExpiredBeforeItsReplication`.

## Open: a copy by ordinary writes

**Symptom.** A program, or `export` and `import`, copies a table in which part of an interval has expired. A rollup of the copy summarizes the rest of that interval.

**Why no fix is possible.** Take two sources. In one, the interval had samples at minutes 10 and 50, and the first has expired. In the other it only ever had the second. The copies receive the same writes, and have the same schema. The rollup must omit the interval for the first, and summarize it for the second. Omitting the oldest interval of every table would drop the first summary of each new table, and is not enough if the source's families had different ages.

A replica has the history of its GC rules, and so is not affected.

**Test.** `RollupTest.omitsAnIntervalThatHadPartlyExpiredBeforeAProgramCopiedIt` is expected to fail.
