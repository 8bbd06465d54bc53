# The runbook's repair let an empty JournalNode vote

**Found by.** The independent test of operations.

**Symptom.** A JournalNode with a new disk formatted itself, and formed a quorum with a stale peer. 1,380 of 10,000 acknowledged rows were lost under a `healthy` verdict.

**Cause.** `dfs.journalnode.enable.sync.format` formats first and copies later. It never copies the open segment, and without an active NameNode no other either.

**Fix.** An empty disk takes the path of [an old one](old-journalnode-disk.md): the JournalNode copies the journal from its peers, and votes afterwards. The runbook needs no setting for it.

**Test.** `HdfsMetadataFaultsIT.keepsEditsThatOnlyALateJournalNodeHas` and `JournalRepairerTest`, each with an empty disk.

**Cost.** That of the old disk's fix.
