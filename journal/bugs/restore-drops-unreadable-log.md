# `catalog restore` did not keep a partly unreadable log

**Found by.** A reading of the code; the simulation shows it.

**Symptom.** The restore reported that a log file may hold lost edits, and did not copy it to `lost+found`. The restored cluster deleted it.

**Cause.** Only files in which a lost edit had been read were copied, and the copy needed every byte.

**Fix.** The restore copies the readable prefix of such a file. The rest may return with a DataNode, so it also creates the file `keep` in the log's directory. The collector moves such a log to `lost+found/logs`, where it deletes any other. The restore cannot move it, because a recovery or a repeated restore may need it.

**Test.** `CatalogRestoreTest.keepsALogWhoseLostEditsArePartlyUnreadable` and `keepsTheRecoveredLogOfAKnownServerThatTheRestoreCouldNotRead`.

**Cost.** In a cluster that has been restored, one more NameNode call for each deleted log.
