# The interceptor held a write behind batches that change other columns

**Found by.** An independent check of the fix for [cancelled bulk writes](cancelled-bulk-erases-write.md), on real processes.

**Symptom.** A batcher of Google's Java client wrote 20,000 entries of `deleteCells` and `setCell` to 100 rows. Its 200 batches ran one at a time, and an increment of another column of one row waited for all of them. At a round trip of 120 ms it exceeded its deadline.

**Cause.** `OpenBatchEntries` took each delete, server timestamp and increment as a conflict with the whole row.

**Fix.** Conflicts follow the scope of each mutation: row, family, column or cell. A write is registered in its scope and, as shared, in those above it. CheckAndMutateRow still conflicts with its whole row, since its filter can read any column.

Batches that changed a common column still ran in turn, because the interceptor could not tell a batcher's call from a cancelled one. It now [learns of each cancellation](cancelled-bulk-erases-write.md), so only entries that have failed once hold later writes.

**Test.** `AbandonedWriteInterceptorTest.sendsConflictingBatchesOfKnownTracersTogether`, and `holdsAWriteUntilTheStatusOfAConflictingEntry` with pairs in each scope.

**Cost.** Of the waits that first attempts no longer have. Measured, in single runs on shared cores of an overloaded machine:

| Round trip | Without waits: batcher, increment | Waits by row | Waits by column |
|---|---|---|---|
| 20 ms | 5.8 s, 0.5 s | 14.6 s, 13.8 s | 17.2 s, 0.06 s |
| 120 ms | 4.7 s, 0.6 s | 70.7 s, failed after 20 s | 62.6 s, 0.5 s |

Reasoned: a further map entry for each family and column of an open entry.
