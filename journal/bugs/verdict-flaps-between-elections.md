# The verdict alternated between `down` and `critical` during one outage

**Found by.** An independent check on real processes.

**Symptom.** A cluster restarts without its NameNode. Every 15 s the verdict went from `down` to `critical` for 5 s. A coordinator also showed the takeover error of an earlier election, and one that had started during the outage said that requests stop after 20 s, instead of 630 s.

**Cause.** Coordinators that cannot take over pass the election on, and each waits 5 s for the servers' reports before it says `down`. Only an activation cleared the takeover error. The cluster version, which selects the 630 s, is read from HDFS.

**Fix.** For 6 s after an election, a coordinator that is not active keeps the `down` problems of the verdict that it last had. A takeover clears the error unless it is a retry. A process that does not know the version to be finalized states both durations, the shorter first: it cannot distinguish an unknown version from an unfinalized one.

**Test.** `VerdictHandoverTest`, `TakeoverTest.reportsNoFailureOfAnEarlierElection` and `VerdictBuilderTest.statesDurationAfterWhichRequestsNeedNameNode`.

**Cost.** Reasoned: if the servers recover within those 6 s and the takeover does not finish, `down` lasts that much longer.
