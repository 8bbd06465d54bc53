# After a power loss, the cluster waits for every JournalNode

**Found by.** The independent test of the [fix for old JournalNode disks](bug-old-journalnode-disk.md), which introduced it. The loss of writes before that fix was worse.

**Symptom.** With one JournalNode missing, no NameNode was active after 100 s. Commit 6caa28a3 served after 17 s.

**Cause.** After a reboot, only its peers show that a JournalNode's disk is not an old image. The missing peer may have the only other copy of an edit.

**Open.** Two rebooted disks alone cannot exclude that, so a fix needs evidence from outside the JournalNodes; none was built. The operator can set `journalnode.trust-unverified-disk`.

**Test.** `JournalRepairerTest.votesWithOneIntactPeerAfterAPowerLoss`, expected to fail.
