# `catalog restore` reported `keeps_all_edits: true` although files had no replica

**Found by.** The independent test of backups.

**Symptom.** After such a report, neither table was readable.

**Cause.** The restore skipped the logs of dead servers, and checked only the names of data files.

**Fix.** It reads every pending sealed log, and one byte of each 16 MiB of each data file, back from the length in the catalog. It also reports a gap among a log's files. Reading whole data files was rejected: 300 TB would pass through one process.

**Test.** `CatalogRestoreTest.reportsFilesThatHaveANameButNoReadableReplica`.

**Cost.** A restore makes one read for each 16 MiB stored, on 16 threads: by calculation, an hour or more at 300 TB.
