# DataNodes deleted needed segments on the answer of a single NameNode

**Found by.** The independent check of the log service, by reading. Real processes show both cases. No release has the service.

**Symptom.** With `log.use-segments=true` and one NameNode, a segment with acknowledged writes lost its replicas in two cases:

1. The coordinator replaced a closed segment by its copy, and the NameNode crashed before it had synced that rename. The marker came back, and the replicas were gone.
2. The NameNode started on an old disk, and left safe mode before a block report revealed that.

**Cause.** A DataNode took the "not found" of `setTimes` for a durable deletion. Only a NameNode with JournalNodes confirmed that response with an edit. And the service assumed that an old disk keeps a NameNode in safe mode. But an image without complete blocks waits for no report, a DataNode counts as live before its report, and the node of a fourth replica has no block of the marker.

**Fix.** Every NameNode sends that response after a later edit is synced. A single one refuses an inode ID that it has never issued, unless `namenode.accept-old-disk` is set.

**Test.** `SegmentDeletionIT`. The simulation's NameNode answers only from durable state, and model L has no deletions, so neither could find it.
