# `accept-loss` discarded a closed file that HDFS had copied to a stopped DataNode

**Found by.** The independent check of the fixes of the log.

**Symptom.** After a NameNode restart the command named no DataNode, and 124 of 200 rows were lost although a stopped one held them.

**Cause.** The file's three original DataNodes all reported it lost. The restarted NameNode knew neither the copy nor its node.

**Fix.** Unless three replicas of a closed file respond, the operator must also give up the `unlisted` DataNodes, and the error says to start all of them first. Naming them would need a durable list of all DataNodes, which was not built.

**Test.** `LogSalvagerTest.assumesUnlistedCopiesOfAClosedFileWhoseOriginalReplicasAreLost`.

**Cost.** One more name in `--lost-datanodes` for a closed file that is really lost.
