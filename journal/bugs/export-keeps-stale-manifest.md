# A repeated `backup export` kept a manifest that named missing files

**Found by.** The independent test of the operator's tools.

**Symptom.** An imported backup was exported into a directory whose older export of it had lost its data files. The export exited with 0, and the import failed.

**Cause.** An import renumbers the files, so the export copied them under new names. Only `--verify` replaced a manifest.

**Fix.** An export replaces a differing manifest if one of its files is missing, or has another length or checksum. It keeps a usable one, because a replacement is not atomic.

**Test.** `BackupCopierTest.replacesTheManifestOfAnImportedBackupOnlyIfItsFilesAreMissing` and `replacesTheManifestOfAFileThatWasCopiedAgainWithOtherContent`. On real processes, the import then succeeds.

**Cost.** If the manifests differ, one status call and one checksum file's read for each file.
