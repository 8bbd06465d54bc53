# A corrupt open segment on one JournalNode lost an acknowledged edit in a failover

**Found by.** A reading of the code; real processes show it.

**Symptom.** The last edit was on two JournalNodes. One was down, and the other's copy became corrupt while it ran. The next NameNode finalized the segment without that edit. The NameNodes then exited at each activation, having read the edit from that JournalNode's cache.

**Cause.** HDFS reports the last readable edit of a segment as its end. Only a starting JournalNode compared its disk with its note, and a new epoch replaced the note by the shorter state.

**Fix.** Before a new epoch and before a recovery, a JournalNode verifies its open segment up to the last acknowledged edit. If that fails it exits, as after a disk error. At its next start it copies the segment from a peer before it votes.

**Test.** `HdfsMetadataFaultsIT.keepsAnEditThatIsCorruptOnARunningJournalNode` and `JournalNoteTest.detectsAnOpenSegmentWithoutAnAcknowledgedEdit`. The first once failed by a race of its own: the NameNode exited before the stopping JournalNode, which the test then did not restart. It now also requires that exit.

**Cost.** Two more reads of the open segment in each failover; not measured. If another JournalNode is down, the failover waits for it.
