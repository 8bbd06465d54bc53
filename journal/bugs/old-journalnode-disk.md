# A JournalNode with an old disk voted, and the file system went back in time

**Found by.** The independent test of operations.

**Symptom.** One JournalNode was down during writes, and another returned with an old disk image. The two formed a quorum. Up to 3,990 of 11,000 acknowledged rows were lost under a `healthy` verdict.

**Cause.** HDFS trusts a JournalNode's disk, and only DataNodes had a rollback check.

**Fix.** A JournalNode answers no NameNode until its disk is verified (`JournalServer`). Before each acknowledgment it notes its epoch and last transaction outside the disk, so after a restart of the process it can prove that alone. After a reboot, or with a disk behind the note, `JournalRepairer` asks all JournalNodes, and copies the highest epoch, the missing segments and the newest open segment. If a NameNode was writing, it first waits for one more edit or for the write timeout, because an edit that the lost state acknowledged may still be on its way to a peer. The verdict shows a waiting JournalNode as `journalnode_down`.

Two rebooted JournalNodes cannot decide without the third: an old image beside a node that was down looks exactly like two current disks. Hadoop's own syncer was no basis, since it copies no open segment and lets the node vote meanwhile. The gate overrides package-private methods, so `GatedJournalNode` is in Hadoop's package.

**Test.** `HdfsMetadataFaultsIT.keepsEditsThatOnlyALateJournalNodeHas`, `JournalRepairerTest` and `JournalNoteTest`.

**Cost.** Availability: while one of three JournalNodes is down, another that reboots does not vote, so HDFS waits for the third or for `journalnode.trust-unverified-disk`. That includes a power loss after which one control host stays down: an independent check measured 17 s to service before the fix, none after it, and 32 s with that setting. Reasoned: one small write to memory for each batch of edits. JournalNodes have three new calls.
