# A standby NameNode exited in a failover after its JournalNodes had restarted

**Found by.** One failure of `LostJournalMajorityIT.failsOverToNoJournalThatLacksACommittedEdit` in a full build.

**Symptom.** The standby resumed after a pause, during which the JournalNodes had restarted. Its failover got `EOFException` from two running JournalNodes, and it exited.

**Cause.** Read from its log: Hadoop notices a closed idle connection only in the next call. That is usually a poll for edits, but here it was the failover's `getJournalState`, which Hadoop does not retry.

**Fix.** That call, which changes nothing, is repeated once after a closed or refused connection.

**Test.** `StaleConnectionTest`. The integration test is unchanged.

**Cost.** One more connection attempt to a stopped JournalNode.
