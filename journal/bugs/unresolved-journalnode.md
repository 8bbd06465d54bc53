# One JournalNode's unresolvable name stopped both NameNodes

**Found by.** An independent test of the core.

**Symptom.** A control host was lost, and its name no longer resolved. At the next failover the standby exited, and both NameNodes then exited at every start with `UnknownHostException`, although two JournalNodes ran.

**Cause.** HDFS's parser of the journal's URI fails if any name does not resolve. A JournalNode uses the same parser: one that started meanwhile never downloaded the segments that it had missed.

**Fix.** `JournalAddresses` keeps an unresolved address, so the quorum size is constant and only the calls to that JournalNode fail. Hadoop's RPC client resolves the name again after each failure to connect. The channel no longer needs an IP address for its metrics' name or `toString`.

**Test.** `UnresolvedJournalNodeTest`.

**Cost.** The metrics of a channel that was created without an IP address have a placeholder in their name, until the NameNode's next start or transition.
