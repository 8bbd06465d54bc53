# `backup export --verify` passed a copy that could not be imported

**Found by.** The independent test of backups.

**Symptom.** The import failed on a checksum, although the data file was intact.

**Cause.** An unverified checksum entered the manifest, and no export ever rewrote a manifest.

**Fix.** `--verify` rewrites a manifest whose files or checksums differ from the verified ones, or that it cannot read. It keeps an unreadable one under another name.

**Test.** `BackupCopierTest.repairsAManifestThatHasADamagedChecksum` and `replacesADamagedManifest`.

**Cost.** None.
