# The catalog's mirror and backup manifests had new fields under the old version

**Found by.** A comparison of the stored messages with those of 6caa28a3.

**Symptom.** By reading: `catalog restore` and `backup import` of 6caa28a3 accepted these files and ignored fields such as `retention_lag_micros`, so a restored table could lack cells.

**Cause.** Only the name of the catalog's directory had a new format, and neither command reads it.

**Fix.** Snapshot frames, which the mirror uses too, and manifests have version 2. Version 1 stays readable.

**Test.** `CatalogRestoreTest.writesTheMirrorInAVersionThatReleasesRefuse`, and `BackupCopierTest.writesAVersionThatReleasesRefuse`.

**Cost.** 6caa28a3 cannot import a new export.
