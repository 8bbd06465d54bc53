# Concurrent exports of two backups of one name replaced each other

**Found by.** The independent test of the operator's tools.

**Symptom.** Two instances each had a backup `monday`, and exported it to one directory at the same time. Both commands exited with 0 in 5 of 5 runs, and the directory had only one of the backups.

**Cause.** An export compared the directory's manifest with its own only before it copied the files.

**Fix.** It compares them again before it writes the manifest, under a claim: it creates a file with the backup's start and end time, and then lists the claims of others. Of two concurrent exports, at least one sees the other. An exclusive creation or rename was rejected, because Hadoop's local file system and object stores have neither. The manifest now also lists its files in order, so that two exports of one backup cannot leave it beside the other's checksum.

**Test.** `BackupCopierTest`: `keepsTheManifestThatAnotherBackupGotDuringItsCopies` and `writesNoManifestUnderTheClaimOfAnotherBackup`. The order of the files has no test.

**Cost.** One more listing and empty file for each export. Both of two concurrent exports of different backups can be refused. The claim of a killed export refuses other backups of that name until someone deletes it.
