# `catalog restore` did not keep the unreadable log of a dead server

**Found by.** The independent check of [an earlier fix](restore-drops-unreadable-log.md), on real processes.

**Symptom.** The restore reported a file of a sealed log as unreadable, but the log never reached `lost+found`. The cluster deleted it after its recovery.

**Cause.** The log of a server that the mirror has as dead takes another check, which did not list the file for the copy and the `keep` marker.

**Fix.** That check lists the file too, unless it does not exist.

**Test.** `CatalogRestoreTest.keepsTheSealedLogOfADeadServerThatTheRestoreCouldNotRead`. `reportsASealedLogThatIsMissing` covers the exception.

**Cost.** The restore copies the readable prefix of such a file.
