# Commits that waited for a backup stopped a server's compactions

**Found by.** A reading of the [fix for pending backups](pending-backup-loses-expiring-cells.md); the simulation shows it.

**Symptom.** A server that had learned of a backup late merged no files of any table until the backup was ready.

**Cause.** Each waiting commit kept its compaction thread.

**Fix.** While a commit waits, the server uses a spare thread. An owner that knows the backup sends no such commit. The waiting range's own files are still merged only afterwards.

**Test.** `HeldCompactionTest`.

**Cost.** One thread during the wait.
