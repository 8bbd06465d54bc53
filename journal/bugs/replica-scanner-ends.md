# One exception ended a DataNode's verification of replicas

**Found by.** An independent check, by reading.

**Symptom.** After a runtime exception in a listing, a verification or a report, `ClosedReplicaScanner` verified no further replica.

**Cause.** Its loop caught only `IOException`.

**Fix.** It logs the exception, and continues with the next replica or round.

**Test.** `ClosedReplicaScannerTest.continuesAfterARuntimeException`.

**Cost.** None.
