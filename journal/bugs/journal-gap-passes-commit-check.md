# Empty JournalNodes copied a journal that lacked an earlier segment

**Found by.** An independent check of [the fix for the rollback](two-empty-journals-roll-back.md). Earlier commits have it too.

**Symptom.** A JournalNode rejoined after a partition, without the end of the previous segment. Seconds later the other two returned empty, copied it and voted. Both NameNodes then exited repeatedly with Hadoop's "gap in the edit log". Nothing rolled back.

**Cause.** `JournalRepairer` compared only the last segment with the NameNodes' records.

**Fix.** A `CommitReport` has the NameNode's newest image. Without a majority of formatted journals, a JournalNode votes only if the rest has every edit after the newest of those images. The empty disks stay empty, and the message names the missing transactions.

**Test.** `JournalRepairerTest.refusesToRefillALostMajorityFromAJournalWithAGap`.

**Cost.** One field. The cluster still waits for a disk with the missing edits, of which it has no other copy.

## A gap before the first segment

**Found by.** An independent check of that fix.

**Symptom.** Without a reboot, the empty JournalNodes still copied a journal that lacked the cluster's first segment.

**Cause.** The check was skipped if the journal had all edits that the NameNodes had sent, and that test starts at the journal's first segment.

**Fix.** It runs whenever most journals are missing.

**Test.** `JournalRepairerTest.refusesAGapBeforeTheFirstSegmentAlthoughItHasTheLastSentEdit`.

**Cost.** None.

## A gap that the running standby has applied

**Found by.** An independent check of that fix.

**Symptom.** The standby NameNode had the missing edits in its memory, and no NameNode was active 90 s after the two JournalNodes had returned empty.

**Cause.** It reported only its newest image, and saved no other.

**Fix.** `OutageCheckpointer` saves an image once most JournalNodes have run without voting in two checks, 5 s apart. The JournalNodes' rule is unchanged.

**Rejected.** Reporting the applied edits: HDFS would continue with their only copy in one process's memory.

**Test.** `LostJournalMajorityIT.refillsFromAJournalWithAGapThatTheRunningStandbyHasApplied`.

**Cost.** Reasoned: a failover waits for an image that is being saved. The other NameNode cannot pass the gap, and needs an empty directory, into which it copies the image.

**Limit.** If the active NameNode exits just after its JournalNodes, the standby can attempt a failover without a quorum, and then exits with those edits.
