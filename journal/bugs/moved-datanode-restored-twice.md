# A moved DataNode that was restored twice from one image kept the cluster waiting

**Found by.** The independent check of the fixes for moved DataNodes, on real processes. The [fix that introduced it](rolled-back-datanode-at-other-address.md) had predicted it as a cost.

**Symptom.** A DataNode changed its address, and was then restored twice from one disk image, each time with a reboot of all hosts. After the second restore no coordinator became active, although all DataNodes ran and two replicas of the catalog's log were intact: "no replica is known to be complete", and "this DataNode has moved here from another address". Without the move, both restores recover. No write is lost.

**Cause.** The first repair replaces the image's identity A by B, and a log file gets a replica on B. The second restore erases B from the disk, so the next repair records only A in `froe-former-identities-1`. A moved node reports a loss only for identities that it knows as its own, because any other may belong to a stopped node with an intact replica. After a reboot the other two replicas have no noted length, so the seal [needs a response from the third node](k29-lone-rebooted-replica.md).

**Fix.** A repair at the image's last address is a rollback and no clone, so the disk keeps the image's ID as its predecessor. Under that ID it publishes its new one (`user.successor-1`), and under the new one its identity and current address (`user.identity-1`). A later repair follows these links, and records each identity that was last published at its own address.

**Why it is safe.** The repair records B only where it already did for an image from just after the first repair: in a detected rollback, of an ancestor of B's disk, at B's last published address. So it reports no loss that a newer image of the same disk would not have reported. A clone that starts elsewhere is nobody's successor. If B has moved away, its address no longer matches. A link that was never published leaves the wait as it was. The models have no addresses, and the sealer's rule is unchanged, so this is argued and tested, but not model-checked.

**Rejected.** Publishing each identity under the disk's original ID, which all clones share. A rolled-back source at the address of its stopped clone would report the clone's intact replicas as lost. Publishing before the DataNode starts would deadlock: a NameNode in safe mode accepts no write until the DataNodes report.

**Test.** `DataNodeChangesIT.reportsTheLossInASecondRollbackAfterAnEarlierMove` and `reportsTheLossInAThirdRollbackAfterAMoveBetweenRollbacks`. `cloneReportsNoLossAtTheFormerAddressOfItsRestoredSource` and `reportsNoLossAfterARollbackAtTheAddressOfItsClone` guard against a wrong loss.

**Cost.** Two attributes for each repair, and the property `predecessorId` in `froe-disk-counter`. The [limit for clones](cloned-datanode-reports-loss.md) now applies to older images too: one that starts at the last published address of its stopped source counts as its rollback.

**Limit.** An identity that an earlier version created, or that ended before it was published, stays unknown. [The runbook's step 2](../../docs/runbook.md#a-lost-catalog-file) ends that wait, and the advice for `recovery_blocked` now covers DataNodes that all run. The wait [also remains](datanode-moved-at-restore.md) if the node moves at the first restore, or the second restore undoes the first.
