# The copy of a closed segment recreated a trimmed file, or ran without need

**Found by.** A design review, by reading.

**Symptom.** A segment that was trimmed during its copy returned as an HDFS file, which no seal reads. And after a rack's restart, up to 256 queued copies ran although their replicas were back.

**Cause.** The copy was renamed to the segment's path, whether or not that existed. A queued copy was not checked again.

**Fix.** The rename names the segment's inode, so it fails after a deletion, and the copy is deleted. A copy leaves its queue only if the last scan still has its deficit. The first copies still start without a delay, because nothing else restores a segment's replicas.

**Test.** `SegmentCopyTest`, and `SegmentDeletionIT.replacesOnlyAnExistingSegmentAndReplaysTheReplacement` on a real NameNode.

**Cost.** One NameNode call for each copy.
