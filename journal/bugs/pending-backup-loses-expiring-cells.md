# A backup lacked the cells that expired while it was being created

**Found by.** A reading of the code; the simulation shows it.

**Symptom.** A cell that was readable when the backup began was missing from the restored table.

**Cause.** A backup takes the table's files at the end of its flush, which a slow or recovering range delays. Compactions of the other ranges went on discarding by max-age.

**Fix.** Each message to a server has the start of each table's oldest pending backup, and compactions discard only what had expired by then. An owner may get that late, so a commit names the time that it applied, and the coordinator has it repeated until the backup is ready. A rejection would not have been final, and holding all compactions would stop writes during a long backup.

A DropRowRange before the backup is ready is a later write, which a backup may contain, as in the Bigtable API. The manual now says so.

**Test.** `BackupTest.keepsCellsThatExpireWhileItIsPending`.

**Cost.** Reasoned: expired cells stay on disk until the backup is ready. Two new protocol fields; the one in the catalog's record is never read back.
