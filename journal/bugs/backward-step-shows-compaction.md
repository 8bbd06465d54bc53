# After a clock steps back, a read depends on compactions

**Found by.** A review of the promises (I7).

**Symptom.** A cell expires, and the clocks then step back by less than a minute. Until it expires again, reads return it unless a compaction has removed it. Only cells that had expired are affected.

**Cause.** Compactions discard by the retention time, and a later read can use an earlier time: by up to 10 s on one server, or a minute on all.

**Failed attempt.** Compactions discarded only what had expired 80 s before, which covers both steps. The test passed, but 18 of 52 tests of the storage engine failed, which require that expired data is freed. `CompactionAmplificationTest` measured up to 9.1 against a bound of 1.8 in the four failures that we read. The attempt was undone rather than those bounds weakened. It remains the best candidate, since 80 s matter little beside a max-age of days.

The alternative, a time of reads that never decreases, was not built. If the step is a correction, it hides unexpired cells, and a new owner would need its predecessor's last time.

**Test.** `RetentionTimeTest.readsTheSameAfterABackwardStepWithAndWithoutACompaction`, expected to fail.
