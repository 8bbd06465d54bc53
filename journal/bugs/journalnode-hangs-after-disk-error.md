# After a disk error, a JournalNode closed its ports and never exited

**Found by.** The second independent test of the core.

**Symptom.** Its supervisor did not restart it. After the same fault on a second one, no NameNode was active although all disks were repaired.

**Cause.** The main thread waited for `JournalNode.isStarted` to become false, which `stop` does not cause.

**Fix.** `GatedJournalNode` records the stop, and the process exits.

**Test.** `HdfsMetadataFaultsIT.endsAJournalNodeAfterADiskError`.

**Cost.** None.
