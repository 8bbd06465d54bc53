# A DataNode that had once changed its address blocked the seal after a rollback

**Found by.** The independent check of the [fix for reused addresses](reused-datanode-address.md), which introduced it.

**Symptom.** After a power loss, such a node returned with an old disk image. No coordinator was active after 110 s, although every process ran.

**Cause.** The repair gave the node a new identity, but kept the old one's addresses. So it never reported its own former replicas as lost.

**Fix.** The repair records the former identity, whose replicas the node may report as lost. Erasing the addresses instead [was unsafe](rolled-back-datanode-at-other-address.md).

**Test.** `DataNodeChangesIT.reportsTheLossInARollbackAfterAnEarlierMove`.

**Cost.** None.
