# Cluster version 5 had two meanings

**Found by.** A design review.

**Symptom.** Release 97f906be finalizes version 5. Later commits, up to 0a955337, used that number for SSTable format 4, segments, new catalog fields and new SQL pages. One upgraded node stored what the others could not read, so the upgrade needed a full stop and had no rollback.

**Cause.** The work assumed that version 5 was not yet released.

**Fix.** This build has version 6. What 97f906be has is always on, and the rest waits for finalization.

| Case | Choice | Rejected |
|---|---|---|
| SQL across both releases | Fingerprint 0 selects the earlier name lookup, typing of literals, and state of `SUM` and `AVG` | Omitting the fingerprint only for unchanged plans needs as many conditions, and still fails the other queries |
| `log.use-segments` | Applies at version 5, and is ignored at 6 | Ignoring it at 5 slows such a cluster's syncs for the whole upgrade |
| Data of version 4 | A takeover raises it to 5, once no server has a lock | |
| Data of 0a955337 | A takeover raises it to 6 if a table or a server has a field of 6, as each server has with default settings | At 5, the catalog would refuse each flush of a table with a change stream. Checking all ranges would prolong every takeover |

**Test.** `RollingUpgradeIT`, `MixedVersionCrashIT` and `OldNodeIT` now run 97f906be. `ReleaseDataIT` has a data set of 0a955337. `PlanFingerprintTest` has pages that 97f906be produced. In a comparison of both builds on 1,369 valid queries, all types, pages and checkpoints were equal. The results of 70 differed, through fixed functions. Both builds also read equal cells from 16,279 SSTables of format 3 that the storage tests wrote.

**Cost.** Until finalization, SQL keeps the earlier rules, and a partial sum of floats can overflow. 6d95c1a5 can no longer be upgraded to this build without a stop. Exported backups and catalog files have format 4.
