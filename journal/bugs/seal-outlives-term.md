# A waiting seal kept its thread after its term

**Found by.** An independent check, by reading.

**Symptom.** A seal that waited for replicas went on after its coordinator's term. Each later term of that process added a thread and fence requests for each such log, from a pool of 1,024.

**Cause.** `FileFence` retried without a limit, and nothing told it of the term's end.

**Fix.** It asks `SealListener.isCancelled` before each further round. A seal may fail at any step, and the next term repeats it.

**Test.** `UnreadableReplicaTest.endsAWaitingSealAtItsCancellation`.

**Cost.** None. Within its term, a waiting seal still holds one thread.
