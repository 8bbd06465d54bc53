# A second `catalog restore` with a newer copy lacked data files

**Found by.** A reading of the code; the simulation shows it.

**Symptom.** After a lossy restore, one with a complete `--copy` reported data files as missing, and their ranges were unreadable. Once the nodes had started, the coordinator with the newer copy also deleted it.

**Cause.** The first restore moves the data files that its mirror does not know to `lost+found`, where the second did not look. A local copy took the restored state for one that supersedes its files.

**Fix.** A restore checks such files where they are, and moves them back. A local copy moves its files from before a restore to `before-restore`.

**Test.** `CatalogRestoreTest.repeatsALossyRestoreWithANewerCopy` and `localCopyKeepsTheFilesFromBeforeARestore`.

**Cost.** One listing of `lost+found`, and one small directory on each coordinator.

**Limit.** Once the nodes have started, the mirror is newer than every earlier copy, so a restore does not use them. Going back would discard the writes since then, and the logs that the earlier copy needs have been recovered and deleted.
