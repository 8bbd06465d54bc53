# A retry got `UNKNOWN` while its first attempt could still be applied

**Found by.** The independent check of the fixes of retries.

**Symptom.** Google's Java client sent an `AddToCell` through a forwarder whose packets to the owner were delayed, lost its connection, and retried at the owner. It got `UNKNOWN`, read no sum, and added again. The first attempt then arrived: 10 of 12 sums were 2.

**Cause.** A refused retry left no trace in `WriteOrder`, which admitted the first attempt for the rest of its lease. The refusal also did not wait for the log sync of an attempt that was already applied, so the read could miss that one too.

**Fix.** `RetriedWrite` decides every refusal of a retry, and commits it like a conditional write that changes nothing. It counts as a write of its row, and its reply waits until earlier edits are visible.

**Test.** `NumberedRetryTest.appliesNoEarlierAttemptAfterTheRefusalOfItsRetry` and `refusesRetryOnlyOnceItsEarlierAttemptIsVisible`.

**Cost.** Reasoned. A refusal waits for a running log sync, and for the recovery of its range. An invalid retry with an aggregate input gets its own error in place of `UNKNOWN`.
