# A repeated `catalog restore` reported no loss where the first had

**Found by.** The independent check of [an earlier fix](repeated-restore-lacks-files.md), by reading; the simulation shows it.

**Symptom.** An outdated copy had a server as allocated only. That server had flushed edits, and its log was deleted. The first restore reported this, and a second from the same copy reported `keeps_all_edits: true`.

**Cause.** The server's data files were the only proof of the loss, and the first restore had moved them to `lost+found`.

**Fix.** The check of the logs also counts the data files in `lost+found`.

**Test.** `CatalogRestoreTest.repeatedRestoreReportsTheFlushesWhoseFilesTheFirstMoved`.

**Cost.** One more listing for each earlier restore.
