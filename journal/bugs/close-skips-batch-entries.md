# A close or a cancellation skipped entries in the middle of a row's batch

**Found by.** The independent test of [the order of batch entries](batch-entries-reordered.md).

**Symptom.** In 35 of 992 rows, some entries got `UNAVAILABLE`, and later ones were applied.

**Cause.** The entries were aborted in ascending order, and the thread that sends them overtook the abort.

**Fix.** They are aborted in descending order.

**Test.** `BatchOrderTest.abortsNoEntryBeforeTheLaterOnesOfItsRow`.

**Cost.** None.
