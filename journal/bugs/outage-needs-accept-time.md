# After an outage of over a minute, some deletes wait for the operator

**Found by.** A review of the fixes for [wrong clocks](wrong-clocks-on-most-servers.md) and for [an expired version that returned](expired-version-returns.md), whose cost it is.

**Symptom.** No coordinator was active for over a minute. Until `admin accept-time --confirm`, a time-range delete under an intersection of max-age and versions gets `UNAVAILABLE`, and a change of a max-age rule is refused.

**Cause.** Both make expiry final, and the retention time does not follow a jump of over a minute.

**Open.** The outage gives every process the same inputs as clocks that jumped ahead. Recording the clocks' time loses cells after a jump, and recording the retention time brings an expired version back after an outage. A limit of an hour instead of a minute was tried, and lost cells after smaller jumps.

**Test.** `UnconfirmedTimeTest.deletesATimeRangeWithoutAnOperatorAfterAnOutageOfMinutes`, expected to fail.
