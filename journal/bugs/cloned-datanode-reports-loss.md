# A DataNode reported intact replicas as lost after a second rollback, or as a clone

**Found by.** The independent check of the [fix for rollbacks at another address](rolled-back-datanode-at-other-address.md), by reading. Real DataNodes show both cases.

**Symptom.** A fence request got "replica lost" for an intact replica on a stopped DataNode. The answer came from a disk that was rolled back, moved and rolled back to the first image, or from a clone at the former address of its moved source.

**Cause.** A move was published under the disk's ID, which a repair replaces. And a repair took every old image for the only remainder of its identity.

**Fix.** A move is published under the disk's original ID, which all its images have. The disk counter also has the last address, and a repair at another address does not record the former identity.

**Test.** `DataNodeChangesIT.reportsNoLossAfterASecondRollbackThatUndoesAMove` and `cloneReportsNoLossAtTheFormerAddressOfItsSource`.

**Cost.** The property `originalId` in `froe-disk-counter`, and the attribute `user.address-1`. A node that is rolled back and changes its address at the same start counts as silent for its former replicas.

## A clone at its source's last address

**Symptom.** A clone at the last address of its stopped source passed for a rollback of the source, and reported its intact replicas as lost.

**Fix.** The disk counter also has a `DiskFingerprint`: a hash of the directory's real path, the machine ID, the firmware's UUID, the MAC address of the node's interface, and the serial numbers of the block devices. None is stored on the disk. Another fingerprint counts as a move, so that node reports a loss only for its new identity. The change only removes reports of a loss, so the models are unchanged.

**Rejected.** Never reporting a loss after a rollback: every power loss with one old image would then need an operator. The directory's inode number: a restore in place changes it, and a copy of the device keeps it.

**Test.** `DataNodeChangesIT.cloneReportsNoLossAtTheLastAddressOfItsSource`, and `DiskFingerprintTest` on a mock of `/sys`. No test has real devices.

**Cost.** The attribute `user.fingerprint-1`, which earlier releases ignore. Reasoned: an old image on a new volume, host or container counts as silent for its former replicas, so a seal after a power loss waits for `admin declare-lost`.

**Limit.** A copy that replaces its source at the same path of the same host and device is a rollback by definition. So is one on the same host whose device exposes no serial number.

## A new MAC address

**Found by.** An independent check of that fix.

**Symptom.** After a power loss, a DataNode returned with an old image at its own path and IP address, and with another MAC address, as a container does at each start. It counted as a clone, and the seal waited for the operator.

**Fix.** The fingerprint has the MAC address only of an interface with a device, which a virtual machine's has and a container's lacks.

**Test.** `DiskFingerprintTest.includesOnlyTheMacAddressOfADevice`.

**Cost.** A clone in another container counts as a rollback if it has its source's host, device, path and IP address.

## An old image on other hardware

**Open.** It counts as a clone, so the seal waits for `admin declare-lost`. No fix is safe: its disk, address and records in HDFS equal those of the clone in `cloneReportsNoLossAtTheLastAddressOfItsSource`, whose stopped source still has the replicas. Only the operator knows whether the source exists.

**Test.** `DataNodeChangesIT.reportsTheLossInARollbackOnAnotherDevice`, expected to fail.
