# A DataNode at the former address of another reported that node's replicas as lost

**Found by.** A reading of the code.

**Symptom.** A DataNode stopped with an intact replica, and another restarted at its address. The fence request got "replica lost". A seal counts that as one of its three responses, and `accept-loss` then needs no `--lost-datanodes`.

**Cause.** A DataNode answered so to every request for another identity, because a replaced disk has a new one.

**Fix.** Each data directory lists the addresses at which it has been served. A node that has had another address gives no verdict on other identities, so the missing node counts as silent. A new, empty node at that address still reports the loss: it cannot be told from a replaced disk, and is how an operator declares one.

**Test.** `DataNodeChangesIT.reportsNoLossForTheNodeWhoseAddressItHasTaken`.

**Cost.** A new directory on each disk, `froe-addresses-1`. A move before a node's first start on this version is not known.
