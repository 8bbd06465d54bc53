# `backup export --verify` replaced a good export after a restore of the catalog

**Found by.** The independent check of [an earlier fix](backup-ready-before-mirror.md).

**Symptom.** A restored catalog had a backup as pending, and completed it again after the table's rows had been deleted. `backup export --verify` then replaced the export of 600 rows by an empty one, with exit code 0.

**Cause.** An export identified a backup by its name and start time, which both completions share. Waiting for the mirror does not help if the catalog is restored from an outdated copy.

**Fix.** The end time must match too. An import preserves it.

**Test.** `BackupCopierTest.keepsTheManifestOfABackupThatARestoredCatalogCompletedAgain`.

**Cost.** The second completion needs another export directory.

**Limit.** `--verify` still replaces [a manifest whose times are unreadable](export-replaces-unverified-manifest.md); it keeps that file under another name.
