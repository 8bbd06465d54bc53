# On disks that were full to the last byte, no table could be deleted

**Found by.** The check of [the catalog's margin](reservations-block-deletes.md).

**Symptom.** Other programs filled the disks, so that fewer than three DataNodes had 8 MB. Once the catalog needed a new log file, as after a takeover, no table could be deleted until space was freed by hand.

**Cause.** Files are deleted only after a durable catalog record has made them unreachable. The margin that a DataNode keeps for that record binds only Froe and HDFS.

**Fix.** Each volume has the file `froe-catalog-reserve` of 16 MB, which counts as the catalog's space. A full volume deletes it when it admits a catalog segment or a small block, and writes it again once the margin is free.

Two more causes showed in the tests, and also affected disks that only Froe had filled:

- A coordinator that was elected right after its start learned the cluster version only from its first record. Its first log file was therefore an HDFS file, which needs room for a whole block. It now accepts the version of the markers, as a standby does.
- After 12 failed files, a log waits for a trial file, and the catalog's trial needed the space of a server's log. It now needs the catalog's.

**Test.** `FileStoreWaitTest.startsTheCatalogsLogWithASegmentAfterARestart`, `CatalogReserveTest`, and `FileStoreWaitTest.deletesATableWithOnlyTheSpaceOfTheCatalogsReserve`. They replace an expected failure, because a simulated disk has no `CatalogReserve`. On real processes with four full `tmpfs` disks and a restarted coordinator, `table delete` failed with the file alone, and succeeded with all three changes.

**Cost.** 16 MB of each volume. Earlier releases ignore the file.

**Limit.** A program that is still writing can take the released space first. A disk that fills within 10 s of its DataNode's first start has no such file.

**Open.** With no free byte, no record can be made durable, and a file that is deleted before its record leaves a catalog that names it after the next takeover. A larger or second reserve goes to the same writer. Only an overwrite of preallocated blocks would be safe from it, which needs another segment format. `FileStoreWaitTest.deletesATableWhileAllDisksAreFull` is expected to fail.
