# The JournalNodes refused the journal of a stock HDFS

**Found by.** The third independent test of operations.

**Symptom.** After the documented replacement of stock HA daemons, each NameNode exited with `unknown journalId=mycluster, expected froe`.

**Cause.** A JournalNode serves one journal, and took its ID from Froe's nameservice. It voted with a new, empty directory beside the stock one. A NameNode on a JournalNode's host also named the journal `froe` as its own edits directory.

**Fix.** Both IDs come from `dfs.namenode.shared.edits.dir`. A directory that has only journals of other IDs stops the start, and the error names them.

**Test.** `JournalIdsTest` and `StockMigrationIT.keepsAJournalWithAnotherId`.

**Cost.** The JournalNodes of such a cluster need that setting too.
