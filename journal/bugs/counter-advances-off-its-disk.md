# A cluster whose directory was moved while it ran never served again

**Found by.** The independent check of the [fix for moved directories](cluster-down-in-moved-directory.md).

**Symptom.** After `mv`, `cluster down` and `cluster up`, every DataNode counted as rolled back and set its open replicas aside.

**Cause.** The running DataNodes re-created the old path, and advanced and published their disk counters there. By reading, a disk that is unmounted under a running DataNode has the same effect.

**Fix.** A counter advances only if its directory still has the disk's ID and the last value.

**Test.** `DataNodeDiskTest.advancesNoCounterWhileAnotherDirectoryHasItsPath`.

**Cost.** Reasoned: one small read for each advance.
