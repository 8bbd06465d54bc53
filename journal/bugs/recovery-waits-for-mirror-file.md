# Every recovery waited for a file of the catalog's mirror

**Found by.** The runs on 400 and 80 servers, and `bench rack --namenode-delay 500ms`.

**Symptom.** Servers got their assignments long after the catalog had them: 0.35 to 0.45 s with a fast NameNode, and 6 to 12 s with calls of 500 ms.

**Cause.** A message waited for the mirror's next file, which takes 10 to 12 successive NameNode calls, and for the one before it if that had begun. A new term's first file is the whole state. The log that stood in for a stalled mirror had to be created first.

**Fix.** [The mirror's log](../decisions/mirror-log.md) is always open, and a message waits for one sync of it.

**Tests.** `CatalogRestoreTest.healsWithoutANameNodeCallForTheMirror`, and `restoreFindsEveryAssignmentThatARunningCoordinatorPublishes` for the lease.

**Cost.** Two open segments, and 6 s for each restore.
