# A flush committed a data file that did not exist

**Found by.** The independent test of the core.

**Symptom.** The disks of two JournalNodes stalled for over 3 s under write load, and the NameNode then failed over. The catalog afterwards named an SSTable that HDFS lacked, and the log with its rows was trimmed.

**Cause.** The server's `create` timed out, and the old NameNode answered its retry from the retry cache, before the edit was synced. The successor never learned of that file, and gave its inode ID to another file of the same server. A stream names its file by that ID, so the first one wrote into the second file, and its close succeeded.

The hazard was known: renames, directories and closes were confirmed by a second write, and `addBlock` by the NameNode. A lost creation had been assumed to fail its stream.

**Fix.** `ConfirmingRpcServer` withholds the result of every creation, new block and extended attribute until a later edit is synced, with one NameNode too. The attributes hold the disk counters and the logs' pipelines.

The first version did so only for a call that was numbered as a retry. The independent check noticed that a retry can overtake its first attempt, whose response from memory the client then accepts.

**Test.** `HdfsMetadataFaultsIT.answersNoRetryBeforeItsEditIsSynced`, in both orders.

**Cost.** Reasoned: one more edit for each such write, and at most one more sync of the journal.
