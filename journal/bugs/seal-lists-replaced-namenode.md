# A sealer listed a log on a replaced NameNode, and sealed it short

**Found by.** The independent check of request histories.

**Symptom.** After a NameNode failover, a coordinator that reached the old NameNode again sealed a log without its last files. 2 of 17 acknowledged rows were lost, and `admin check` found nothing.

**Cause.** Only the rename was confirmed by a write. The listing was a separate read, which Hadoop's proxy may send to either NameNode. The same held for every "no block" and "not found", at about twenty call sites.

**Fix.** The NameNode itself withholds listings, the state of open files, extended attributes and every "not found" or "already exists" until a later edit of its own is synced (`ConfirmingRpcServer`). So no caller can forget it. A confirming write from the client was rejected: it costs a second round trip, and the process at that address may have restarted between the two calls. That a path exists, and the blocks of a closed file, stay unconfirmed; `confirmExists` serves the callers that depend on the former.

**Test.** `HdfsMetadataFaultsIT.decidesNothingWithoutTheJournalNodes`.

**Cost.** Reasoned: with several NameNodes, each such read takes one sync of the JournalNodes, which concurrent calls share, and waits while they have no quorum.
