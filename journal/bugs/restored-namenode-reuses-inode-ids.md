# After `namenode.accept-old-disk`, some segment replicas were never deleted

**Found by.** A design review, by reading.

**Symptom.** A DataNode deletes a replica once its marker's inode is gone. If a new file had taken the ID of a lost marker, the replica stayed as long as that file.

**Cause.** The NameNode skipped the block IDs and stamps of the lost edits, but not their inode IDs.

**Fix.** It skips those too.

**Test.** `OldNameNodeDiskIT.servesTheEarlierFilesOfADiskThatTheOperatorAccepts`.

**Cost.** None.
