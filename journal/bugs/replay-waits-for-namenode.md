# A warm replay waited for the NameNode and for other servers

**Found by.** The runs on 80 and 400 servers, and a trace with delayed NameNode responses.

**Symptom.** Replays ended 2 to 3 s after their seals, although each lacked about 1 MB.

**Causes and fixes.** [The design](../decisions/warm-takeover.md) has the measurements.

| Cause | Fix | Test |
|---|---|---|
| Opening the tail took three or four NameNode calls | Extents and tasks have a locator | `WarmTakeoverCostTest` |
| The tail passed through the coordinator and a worker | A standby reads a short one itself | `WarmTakeoverCostTest` |
| A standby closed its data files before a late assignment | It keeps them until the assignment, or for 30 s | `WarmFileRetentionTest` |
| A prepared replay expired during a slow seal | Its time counts from the sealed log's arrival | `ReplayTest.keepsAPreparedReplayForTenSecondsAfterASlowSeal` |
| The open spool took long to decode | Small streams are sorted sooner | `StandbyStoreTest.sortsAHalfFullSpoolOnlyIfThatMakesFewRuns` |
| Clients backed off from an owner that lagged | They poll it for the route's epoch | `LaggingOwnerTest` |
| First reads tried the lost rack | They try it last | `AvoidedRacksTest`, for the order alone |

**Cost.** Each standby reads the whole tail. A sealed extent takes about 400 bytes more in the catalog. A range of a small stream has up to four times as many runs while they are few. A refusal by the wrong owner causes one more call for each range and client. `LogExtent.locator`, `SplitTask.locator` and `AwaitRangeRequest.epoch` are new, and are set only after finalization.
