# A change at the start of a mirror stall closes its table or range until the stall ends

**Found by.** The independent test of the [mirror's fix](bug-restore-loses-assigned-range.md), which introduced it. The loss of writes before that fix was worse.

**Symptom.** Requests for the table wait, although its servers are healthy. The verdict has `catalog_stalled`.

**Cause.** A recorded change cannot be withdrawn, and is published only after the mirror has it. Changes are refused only from 5 s into a stall.

**Open.** Untried: a mirror write before each change would leave only a stall that begins between the two writes.

**Test.** `CatalogRestoreTest.servesATableWhoseChangeWaitsForTheMirror`, expected to fail.
