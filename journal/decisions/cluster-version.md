# Two releases in one cluster

**Problem.** Both earlier upgrades stopped every process, and had no way back. The first rolling upgrade starts from 6d95c1a5, which cannot be changed: it demands protocol 4, erases unknown catalog fields, and checks no version in HDFS. [Cluster versions](../../docs/internals/versions.md) has the result.

**The gate.** One flag for each process, which only grows. A list of features with versions of their own was rejected: only one earlier release is supported, so every gate has the same lifetime. Annotating new catalog fields was rejected because an annotation can be forgotten. The previous release's field numbers are checked in instead, and anything else counts as new.

**Keeping an unchangeable binary out.**

| Member | Rejected | Chosen |
|---|---|---|
| Coordinator | The unknown record alone: it first fences the active coordinator, and a snapshot hides the record. A new suffix of the catalog's directory: that needs a new term | A second entry in `/catalog`, which it reports as "needs a newer release". It could still win the election and hold it for about two minutes, so standbys replace it |
| DataNode | A call back from the NameNode: it admits or refuses wrongly when the call fails. Hadoop's caller context: threads inherit it from unrelated calls | A suffix of the software version, which is in every heartbeat. One call to a NameNode then lists all DataNodes |
| NameNode, JournalNode | HDFS's layout version: it belongs to Hadoop | A directory in place of the lock file. Peers refuse the two calls that an empty disk needs |

The cost of the last row is a poor message from the old binary.

**What the model found.** It was written after the first version of the code. A takeover announced a recorded version before the mirror had it, so a restore with the previous release could have produced a catalog of version 4 beside new files. Publications now wait for that record, also in a successor. The mutant `NO_ROOT_MARKER` shows why the mirror is not enough: a restore may use an earlier local copy.

**What the simulation found.** Its first unfinalized runs crashed the coordinator on an empty log file, in the [scan of log headers](../bugs/fence-delay-ignores-writer.md).

**Wrong guess.** That the coordinators are known. A standby leaves no trace in ZooKeeper or HDFS, and only the NameNodes' `node.status-pages` lists them. Without that setting, a coordinator that has been down since before the active one started blocks nothing. That is safe, because it cannot come back as an old one.

**Not covered.** The model has no HDFS daemons. The simulation runs no old binary: it checks what new ones store and send.
