# Empty JournalNodes copied a journal that lacked an earlier segment

**Found by.** An independent check of [the fix for the rollback](two-empty-journals-roll-back.md). Earlier commits have it too.

**Symptom.** A JournalNode rejoined after a partition, without the end of the previous segment. Seconds later the other two returned empty, copied it and voted. Both NameNodes then exited repeatedly with Hadoop's "gap in the edit log". Nothing rolled back.

**Cause.** `JournalRepairer` compared only the last segment with the NameNodes' records.

**Fix.** A `CommitReport` has the NameNode's newest image. Without a majority of formatted journals, a JournalNode votes only if the rest has every edit after the newest of those images. The empty disks stay empty, and the message names the missing transactions.

**Test.** `JournalRepairerTest.refusesToRefillALostMajorityFromAJournalWithAGap`.

**Cost.** One field. The cluster still waits for a disk with the missing edits, of which it has no other copy.
