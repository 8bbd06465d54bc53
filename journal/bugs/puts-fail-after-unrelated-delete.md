# After a delete of other rows, plain puts fail with UNKNOWN at a server's death

**Found by.** The independent check of [the fix for retries](google-retry-applies-twice.md).

**Symptom.** After one DropRowRange that matched no row, each put of Google's Java client that was in flight at a server's kill ended with `UNKNOWN`: 2 of 2 kills. No data is lost.

**Cause.** That fix. `RecentDeletes` records a DropRowRange for every row of its range, for `token.window`. Many single deletes fill the buckets in the same way.

**Fix.** Deletes no longer decide alone. A retry that was never applied, or whose effect is still in the row, [succeeds whatever was deleted](retry-restores-overwritten-cell.md). For a range that has forgotten its digests, a DropRowRange now marks only the rows with its prefix.

**Test.** `RangeTokenTest`: `acceptsAMarkedRetryAfterADropOfOtherRows` and `comparesEachMarkedRetryWithItsRowOnceDigestsExceedTheirMemory`; `NumberedRetryTest.acceptsEachHarmlessRetryAfterTheOwnerIsKilled`.

**Cost.** None of its own. A range that has both forgotten its digests and had hundreds of deletes still refuses some unapplied retries of other rows.
