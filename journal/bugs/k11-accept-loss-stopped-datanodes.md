# `accept-loss` discarded logs on DataNodes that were only stopped

**Found by.** A reading of the code; the independent test of backups and repair tools reproduced it.

**Symptom.** With three DataNodes stopped, the command listed intact files with length 0 and discarded them.

**Cause.** Any `IOException` ended a file's readable prefix, also a transient one of the NameNode. An open file was cut to its longest responding replica without being listed. `PrefixCopier` likewise took any missing file for the deletion of its source.

**Fix.** After a failed read, each replica must be damaged at that offset, reported lost, or on a node in `--lost-datanodes`. For a closed file, that includes every silent DataNode that the NameNode knows. The first version [missed the nodes that a restarted NameNode has forgotten](accept-loss-ignores-copied-replica.md). `PrefixCopier` gives up only if its source is gone.

**Test.** `AcceptLossTest.discardsAFileOnStoppedDataNodesOnlyIfTheyAreNamedAsLost`, `LogSalvagerTest`, and `ReplicaLossTest.repeatsAPrefixCopyWhoseUnfinishedFileHasDisappeared`.

**Cost.** The operator must name the hosts that are gone. One new request field.
