# A ZooKeeper member that returned to a wiped ensemble served its old tree

**Found by.** The second independent test of operations.

**Symptom.** A standby coordinator with a session on that member never took over.

**Cause.** The new ensemble reused the transaction IDs of the old one, so its leader sent the member only the later transactions.

**Fix.** A leader sends every joining member a whole snapshot.

**Test.** `HdfsMetadataFaultsIT.givesAReturningZooKeeperMemberTheTreeOfTheWipedEnsemble`.

**Cost.** Reasoned: one transfer of the tree, which has about one node for each server, for each follower and election.
