# ListBackups listed an older, imported backup first

**Found by.** The independent test of backups.

**Symptom.** A program that restores the first entry got the older data.

**Cause.** The list was in the order of IDs, and an import gets a new one.

**Fix.** It is sorted by start time and ID, and the page token has both.

**Test.** `BackupMessagesTest`.

**Cost.** A page token from before the upgrade is refused.
