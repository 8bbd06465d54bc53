# After a delete of other rows, plain puts fail with UNKNOWN at a server's death

**Found by.** The independent check of [the fix for retries](bug-google-retry-applies-twice.md).

**Symptom.** After one DropRowRange that matched no row, each put of Google's Java client that was in flight at a server's kill ended with `UNKNOWN`: 2 of 2 kills. No data is lost.

**Cause.** That fix. `RecentDeletes` records a DropRowRange for every row of its range, for `token.window`. Many single deletes fill the buckets in the same way.

**Open.** No fix was tried; keeping the last few intervals needs a change of the token table's format. The fix for retries stays, because a deleted value that returns is worse than this error.

`RangeTokenTest.acceptsAMarkedRetryAfterADropOfOtherRows` is expected to fail.
