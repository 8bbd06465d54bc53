# One fault of three servers isolated a harmless query

**Found by.** An independent check of [the isolation of merges](fatal-merge-reaches-every-server.md).

**Symptom.** Three servers that computed the same query were killed together, without exit notices. The query then got `FAILED_PRECONDITION` on every server for 20 minutes, and `admin check` listed no problem.

**Cause.** A range has one owner, so its deaths are successive. A merge runs on many servers, and each victim of one fault was counted.

**Fix.** `MergeIsolator` counts two deaths as one if their attempts overlapped, and the servers' last messages are at most 5 s apart. The time of the fence was rejected as the end of an attempt: a client retries a fatal query before its first victim is fenced. `admin check` lists a merge that needs a release.

**Test.** `QueryRetryTest.countsOneFaultOfSeveralServersOnce`.

**Cost.** Reasoned: a fatal query that is sent to several servers at once counts once for all of them.
