# Two empty JournalNodes copied a lagging third, and HDFS rolled back

**Found by.** An independent check of the clients' history under disk faults.

**Symptom.** One JournalNode was stopped while a delete and a put were acknowledged. After a power loss, the other two returned empty. The cluster was `healthy`, the put was lost, and the deleted row was back.

**Cause.** `JournalRepairer` took the answers of all members for proof, although the disks of a majority were empty. After a reboot, nothing outside the JournalNodes knew where the journal ends.

**Fix.** Each NameNode keeps its last known commit on its own disk (`CommitRecord`). `CommitBarrier` delays an edit's quorum until all JournalNodes have it or that record is synced, and a standby records the majority's progress once a second. No NameNode starts on, recovers or continues a journal that ends before its record. Without a majority of formatted journals, a JournalNode votes only if the rest covers the record of every NameNode. That also applies beside a JournalNode that is declared lost.

**Rejected.**

- Copying the NameNodes' local edits: in the documented layout a NameNode has none, because every edit would wait for its disk.
- Refusing whenever a majority is empty: two emptied disks beside a current third must heal without an operator.
- A durable bound of the *sent* edits: after an ordinary power loss it can exceed every journal.
- `RollbackDetector` with several NameNodes: a standby is always behind the replicas, and an active one has already finalized the short segment, which then ranks above the complete one.
- Waiting for all NameNodes after every power loss: five JournalNodes tolerate any one absent host.

**Test.** `LostJournalMajorityIT`, `CommitBarrierTest`, `JournalRepairerTest.refillsALostMajorityOnlyFromAJournalWithEveryCommit` and `refusesOldImagesThatLackACommitOfANameNode`. In model J, `base/journal_two_empty_disks` passes, and `mutant/journal_no_commit_records` and `mutant/journal_trust_one_record` lose an edit.

**Cost.** Reasoned: the active NameNode makes up to one more fsync for each batch of edits, and a batch waits for the faster of that and the slowest JournalNode, at most for 200 ms. Two empty JournalNodes wait for both NameNodes, and for the operator if one of those has lost its disk too. New are the file `froe-last-commit-1`, the call `reportCommit`, and the last segment in a JournalNode's status. Earlier releases ignore all three, so they need no cluster version.

## Old images on a majority

**Symptom.** After a power loss, the JournalNodes voted before any NameNode had reported. A NameNode without the later record could then become active on the old journal, although its peer was starting too.

**Attempt, kept.** The first JournalNode that votes after a power loss waits for one NameNode's report, and then up to 5 s for the others. It only delays a vote, so model J is unchanged. A NameNode also polls each JournalNode on its own thread: beside a silent one, a standby had recorded only every 4 s.

**Why no timeout is enough.** Old images on a majority, a lagging rest and a NameNode without the later record are byte for byte the disks of an earlier power loss. If the other NameNode is absent, that state must serve, because one absent host is tolerated. A wait without a limit would stop the cluster in a tolerated fault, to detect one that is not.

**Test.** `JournalRepairerTest.awaitsTheRecordOfTheLaterNameNodeAfterAPowerLoss`. `refusesOldImagesWhoseLastCommitOnlyAnAbsentNameNodeRecords` is expected to fail, on the input for which `votesWithoutAnAbsentNameNodeAfterTheTimeout` requires a vote.

**Cost.** Reasoned: after a power loss, up to 1 s more, or 6 s while a NameNode is absent. Before finalization there is no wait, because earlier NameNodes send no report.

**Limit.** Both cases exceed the fault model, which allows one old image or an empty minority.

- Old images on a majority, beside a lagging rest, go unnoticed if the NameNode that becomes active has no later record: it was down too, or the lag began within the last second. The other NameNode must also be absent or over 5 s late, or a JournalNode must have kept its note.
- An edit that a JournalNode lacks while the active NameNode's disk is stalled is recorded only by the standby, up to a second later.
