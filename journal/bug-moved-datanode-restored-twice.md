# A moved DataNode that is restored twice from one image keeps the cluster waiting

**Found by.** The independent check of the fixes for moved DataNodes, on real processes. The [fix that introduced it](bug-rolled-back-datanode-at-other-address.md) had predicted it as a cost.

**Symptom.** A DataNode changed its address, and was then restored twice from one disk image, each time with a reboot of all hosts. After the second restore no coordinator became active, although all DataNodes ran and two replicas of the catalog's log were intact: "no replica is known to be complete", and "this DataNode has moved here from another address". Without the move, both restores recover. No write is lost.

**Cause.** The first repair replaces the image's identity A by B, and a log file gets a replica on B. The second restore erases B from the disk, so the next repair records only A in `froe-former-identities-1`. A moved node reports a loss only for identities that it knows as its own, because any other may belong to a stopped node with an intact replica. After a reboot the other two replicas have no noted length, so the seal [needs a response from the third node](bug-k29-lone-rebooted-replica.md).

**Open.** No fix was attempted. The bug was confirmed shortly before a release, the wait is safe, and a wrong "replica lost" can lose writes. The [fix for second rollbacks and clones](bug-cloned-datanode-reports-loss.md) does not cover it. One idea is neither modelled nor built: publish each new identity in HDFS under the disk's original ID. A clone shares that ID, so the record would also need the identity's last address.

**Workaround.** Step 2 of [the runbook](../docs/runbook.md#a-lost-catalog-file): if the disks of the two responding DataNodes are no old images, restart them with `datanode.trust-unverified-replicas=true`, and remove the setting after the recovery. In one run on real processes, with the setting on all DataNodes but the restored one, the cluster served 23 s later with all 600 rows. By the code, another restart of the restored node does not help, and `admin accept-loss` does not apply to the catalog's log.

**Test.** `DataNodeChangesIT.reportsTheLossInASecondRollbackAfterAnEarlierMove`, expected to fail, shows the refused fence request, not the cluster's wait. It simulates the move by a second file in `froe-addresses-1`, and passes without that file.
