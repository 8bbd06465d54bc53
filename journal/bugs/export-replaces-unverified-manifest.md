# `backup export` replaced the manifest of another backup whose checksum file was damaged

**Found by.** A review of [the limit of an earlier fix](export-replaced-by-retaken-backup.md).

**Symptom.** A directory held an export, and the checksum file of its manifest was damaged. `--verify` of another backup with that name renamed the intact manifest and wrote its own. If the checksum file was short or missing, the manifest was overwritten, also without `--verify`.

**Cause.** Only a manifest with a matching checksum was compared with the new backup.

**Fix.** Before any replacement, the manifest is read once more without its checksum. If it names another start or end time, the export is refused.

**Test.** `BackupCopierTest.keepsTheManifestOfAnotherBackupIfItsChecksumFileIsDamaged`, which failed before.

**Cost.** A manifest whose damage is in those times, or that a killed export of another backup has left, must be removed by hand. The error says so.

**Limit.** `--verify` replaces a manifest that cannot be read or parsed, which is its purpose, and keeps that file under another name.
