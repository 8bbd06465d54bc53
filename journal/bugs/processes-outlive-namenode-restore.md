# Standbys and clients kept a catalog that a NameNode's old disk had lost

**Found by.** The independent check of the [fix for log writers](writers-outlive-namenode-restore.md).

**Symptom.** After the repair with `namenode.accept-old-disk`, a standby coordinator applied new records to the lost catalog, and then took over with it or exited. In one run, all 1,000 rows that were written afterwards were lost at a restart. A running `froe-client` got `UNAVAILABLE` for an intact table, and `NOT_FOUND` for one that it had just created. A coordinator's local copy mixed both histories, so a later `catalog restore --copy` stopped at index 26 of 77.

**Cause.** Only log writers noticed the restore. The term also fell back, and a client ignores the routes of a lower term.

**Fix.** A coordinator discards its catalog and copies the mirror anew when the ID of the restore changes, and repeats a takeover during which it did. The term after a restore continues from that restore's Unix time in seconds. The check of that fix showed that incarnations are reused too, so a client now replaces its connection to one whose address has changed.

**Test.** `NamespaceRestoreTest`.

**Cost.** One more read from the NameNode each time a standby follows the catalog, and two in a takeover.

**A later catalog restore** from a copy that predates the repair lowered the term again, so clients needed a restart. Its term now exceeds the repair's time too (`clientFollowsACatalogRestoreFromBeforeTheOldDisk`).
