# Expired cells stayed on disk indefinitely in three plain schemas

**Found by.** The independent test of the storage engine.

**Symptom.** An idle range freed nothing under an intersection of a max-age and one version, with a quarter of its bytes under a shorter max-age than the rest, or with 8% under a max-age.

**Cause.** The compaction policy saw expiry only in eight quantiles of the time at which age alone removes a cell. Those miss intersections and small parts, and with time windows `compaction.max-interval` applied only to deletes.

**Fix.** A file that is `compaction.max-interval` old causes a full compaction if any max-age of its families may have passed one of its timestamps since it was last resolved. With time windows, only max-ages below the retention period count, so ordinary time series are not rewritten.

**Test.** In `TimeWindowTest`, `freesOldVersionsOfAnIntersectionRule` and `freesASmallPartWithAShorterMaxAge`. Both also check that the rewrites end.

**Cost.** By reasoning, such a range is rewritten once per `compaction.max-interval` (7 days) while its cells expire.
