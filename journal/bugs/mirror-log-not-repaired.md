# The closed segments of the mirror's log never regained a replica

**Found by.** An independent check, by reading; the simulation shows it.

**Symptom.** While the mirror stalls, its log keeps closed segments. Lost replicas of those were neither reported nor restored, and `admin check --verify` skipped them.

**Cause.** `LogFileScan` did not list `mirror-log`.

**Fix.** It counts the closed files there, so they are replaced by copies like those of other logs.

**Test.** `ReplicaMonitorTest.replacesAClosedSegmentOfTheMirrorLog`.

**Cost.** Reasoned: a few NameNode calls for each scan.
