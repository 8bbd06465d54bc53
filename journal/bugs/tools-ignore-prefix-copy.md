# After DataNodes were replaced, `log dump` failed and `catalog restore` reported a false loss

**Found by.** The independent test of the operator's tools.

**Symptom.** The three DataNodes of an open log file had been retired. A recovery replayed every write, but neither command could read the file.

**Cause.** Both read the abandoned file, and not its prefix copy.

**Fix.** Both list a log through `PrefixCopy.listReadPaths`.

**Test.** `CatalogRestoreTest.readsThePrefixCopiesOfLogFilesWhoseDisksWereReplaced`.

**Cost.** `log dump` omits the unacknowledged end of a copied file, unless it is given that file's path.
