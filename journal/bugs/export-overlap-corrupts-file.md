# Overlapping exports published a corrupt file

**Found by.** The independent test of the command line.

**Symptom.** The file had half of its rows and 10 MB of zeros, with exit code 0.

**Cause.** Both processes wrote to `FILE.partial`.

**Fix.** Each export creates its own file with a random name.

**Test.** `ExportFileTest.overlappingExportsEachPublishACompleteFile`.

**Cost.** A killed export leaves a `froe-export-*.partial` file, which the next one does not reuse.
