# A DataNode reported intact replicas as lost after a second rollback, or as a clone

**Found by.** The independent check of the [fix for rollbacks at another address](rolled-back-datanode-at-other-address.md), by reading. Real DataNodes show both cases.

**Symptom.** A fence request got "replica lost" for an intact replica on a stopped DataNode. The answer came from a disk that was rolled back, moved and rolled back to the first image, or from a clone at the former address of its moved source.

**Cause.** A move was published under the disk's ID, which a repair replaces. And a repair took every old image for the only remainder of its identity.

**Fix.** A move is published under the disk's original ID, which all its images have. The disk counter also has the last address, and a repair at another address does not record the former identity.

**Test.** `DataNodeChangesIT.reportsNoLossAfterASecondRollbackThatUndoesAMove` and `cloneReportsNoLossAtTheFormerAddressOfItsSource`.

**Cost.** The property `originalId` in `froe-disk-counter`, and the attribute `user.address-1`. A node that is rolled back and changes its address at the same start counts as silent for its former replicas.

**Limit.** A clone at the last address of its stopped source cannot be told from a rollback of the source, and reports the loss as an empty replacement does.
