# The clone of a DataNode's disk shared its rollback counter

**Found by.** The independent test of operations, by reading.

**Symptom.** Two DataNodes published one counter, so a plain restart of either could count as a rollback, and set its open replicas aside.

**Cause.** The repair of a rolled-back disk replaced the DataNode's identity, but kept the disk's ID.

**Fix.** The repair ends with a new disk ID.

**Test.** `HdfsMetadataFaultsIT.givesTheCloneOfADataNodeDiskItsOwnCounter`.

**Cost.** One more directory under `/froe-disk-counters` for each repair.
