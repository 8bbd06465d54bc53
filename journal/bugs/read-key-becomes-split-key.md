# The overlong start key of a read became a range bound, which scans, replays and compactions could not handle

**Found by.** The independent review of the kinds of defects.

**Symptom.** After scans with a start key of 65,536 bytes, a busy range split at that key. Scans of the table then got `INTERNAL`, a valid DropRowRange made the range unrecoverable, and a compaction ended each owner in turn.

**Cause.** The load sampler took the keys of reads, which have no limit, as candidates for a split. Seek targets and range edits are encoded as entries, which hold at most 65,535 bytes of a key.

**Fix.** The sampler truncates keys to the length of a row key. Bounds of any length are also harmless now, so catalogs and backups that already have one need no repair: seek targets and range edits use a prefix that sorts in the same position among all valid keys. A check in `RangeChanges.canSplit` was rejected, because the replay of such a catalog calls it too.

**Test.** In `LongKeyTest`, `proposesOnlyAValidRowKeyForASplit` and `editsRecoversAndCompactsRangesWithAnOverlongBound`.

**Cost.** None, by reasoning.
