# After a forced switch, a metrics table had samples that label matchers missed

**Found by.** An independent check of replication.

**Symptom.** New series arrived while the link failed. After the forced promotion, SQL returned 2 of 2,903 series that a matcher did not find.

Another check restored backups that were made while new series arrived: matchers missed 82 of 1,550.

**Cause.** The ranges of the index and those of the samples are replicated independently, so a replica can have a sample without its postings. Holding samples back to the index's watermark does not suffice, because one call writes both concurrently. The same holds for a replica after `replication stop`, for a backup, whose ranges flush at different times, and for an accepted loss.

**Fix.** Each of these events, and an undelete, sets the table's `index_repair_version`. While it is set, reads ignore the index and scan the samples. The owner of the first range writes the postings of all samples, and then has the coordinator clear the field if it is unchanged. A replica copies the field, so a planned switch continues a repair.

Writes after the mark need no repair: it changes the schema version, which empties the servers' caches of indexed series.

**Test.** `MetricReplicationTest.findsEveryStoredSeriesAfterAForcedSwitch` and `repairsTheIndexOfARestoredBackupThroughACrash`, which removes the postings before the backup instead of racing with it.

**Cost.** Reasoned: one server reads one cell of each column of each row, and starts again if it crashes. Until it has finished, a read scans all rows with its metric's prefix, or all rows if it names no metric, and can time out in a large table. Lists of labels then need memory for all series of their interval.
