# A damaged or foreign commit record stopped a NameNode and the JournalNodes

**Found by.** An independent check, by reading.

**Symptom.** A flipped bit in `froe-last-commit-1`, or a record of another cluster's journal, claimed edits that never existed. That NameNode did not start, and no rebooted JournalNode voted.

**Cause.** The record had no checksum and no cluster ID.

**Fix.** It has both, and a record that fails either counts as absent. A NameNode records nothing from another cluster's JournalNodes, and a JournalNode ignores another cluster's reports.

**Test.** `CommitBarrierTest.ignoresARecordWithAnyFlippedBit` and `ignoresTheCommitsOfAnotherCluster`, and `JournalRepairerTest.ignoresTheCommitOfAnotherCluster`.

**Cost.** The file's format has changed; no release had it.
