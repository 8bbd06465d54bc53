# A silent DataNode could become the source of a copy while its peer was declared dead

**Found by.** A timeout of `ReplicationIT` in CI. Its logs were not kept, so the cause is from reading.

**Symptom.** A file did not regain its third replica. With the default settings, HDFS repeats the copy after 10 to 20 s.

**Cause.** `CorrelatedFailureMonitor` removed the silent DataNodes one at a time. Between two removals, HDFS could schedule a copy from the second node.

**Fix.** It removes all of them under the namespace lock.

**Test.** `CorrelatedFailureMonitorTest.holdsTheBlockLockBetweenTwoRemovals`, and `ReplicationIT.restoresThreeReplicasWhileTwoDataNodesStayDown`, which meets this race only by chance.

**Cost.** None.
