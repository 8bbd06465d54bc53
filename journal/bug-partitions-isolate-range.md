# Partitions or unrelated kills closed a healthy range until an operator acted

**Found by.** The independent check of request histories.

**Symptom.** Five owners were cut off from the control host during a flush. The range then stayed closed, with an intact network.

**Cause.** An expired lock counted as a death by the running work, although the process still answered its peers. After five deaths, only `admin release` ended the isolation.

**Fix.** A fence for a lost lock or missing heartbeats does not count if a witness has just had an answer. Real kills cannot be told from an exhausted heap, so such an isolation now ends by itself, after a delay that doubles with each further death. Five successive kills during one range's recovery therefore still miss the 60 s of P4.

**Test.** `WorkIsolationTest.countsNoOwnerThatIsPartitionedOnlyFromTheControlRoles` and `reopensARangeWithoutTheOperatorAfterFiveUnrelatedKills`.

**Cost.** Work that does kill its server without an exception kills one more at each retry: eight in the first day, and then about one a day.
