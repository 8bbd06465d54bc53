# A rolled-back DataNode at the address of another reported that node's replicas as lost

**Found by.** A reading of the [fix for moved DataNodes](moved-datanode-blocks-seal.md), which introduced it.

**Symptom.** A DataNode stopped with an intact replica. Another started at its address from an old disk image, and answered the fence request with "replica lost". A seal and `accept-loss` then [no longer wait for the intact replica](reused-datanode-address.md).

**Cause.** The repair of a rollback erased the disk's addresses, so the node passed for an empty replacement. An image from before a move does not list that move either.

**Fix.** The repair keeps the addresses, and records the identity that it replaces. A node that has moved reports a loss only for its own identities. It also publishes beside its disk counter that it has moved, which survives the rollback of that disk.

**Test.** `DataNodeChangesIT.reportsNoLossAfterARollbackAtTheAddressOfAnother` and `reportsNoLossAfterARollbackThatUndoesAMove`.

**Cost.** The directory `froe-former-identities-1` and the attribute `user.moved-1`. Reasoned: a cloned disk no longer declares the loss of the node that it replaces. A moved node that is restored twice from one image does not know its identity in between. A seal without a noted length then [waits for the operator](moved-datanode-restored-twice.md).

A second rollback and a clone needed [another fix](cloned-datanode-reports-loss.md).
