# A finished export was empty after a power loss

**Found by.** The independent test of the command line.

**Symptom.** `import` then restored 0 of 1,000 rows.

**Cause.** The file was renamed without an fsync.

**Fix.** The file is synced before the rename, and its directory after it. `backup export` to a local disk syncs its renames too.

**Test.** `ExportFileTest.syncsTheContentBeforeTheRenameAndTheDirectoryAfterIt`.

**Cost.** An export waits for its disk.
