# Reads failed while writes filled the sender's buffer

**Found by.** The independent test of clients.

**Symptom.** During a bulk load, 411 of 560 reads of the same `FroeClient` failed at once.

**Cause.** Reads and writes shared one budget. In the hold buffer, a dead server's writes could likewise fail reads, and writes to healthy ranges that were moving.

**Fix.** Reads have a reserve of an eighth beside each buffer, and writes to moving ranges another eighth beside the hold buffer.

**Test.** `ClientFaultTest.readsWhileWaitingWritesFillTheBuffer` and `holdsReadAndWriteToMovingRangeBesideFullHoldBuffer`.

**Cost.** The buffer can exceed its size by an eighth, and the hold buffer by a quarter.
