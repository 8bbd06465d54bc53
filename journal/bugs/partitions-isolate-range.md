# Partitions or unrelated kills closed a healthy range until an operator acted

**Found by.** The independent check of request histories.

**Symptom.** Five owners were cut off from the control host during a flush. The range then stayed closed, with an intact network.

**Cause.** An expired lock counted as a death by the running work, although the process still answered its peers. After five deaths, only `admin release` ended the isolation.

**Fix.** A fence for a lost lock or missing heartbeats does not count if a witness has just had an answer. An isolation without a known cause now ends by itself, after a delay that doubles with each further death. Kills have [their own fix](five-kills-isolate-range.md).

**Test.** `WorkIsolationTest.countsNoOwnerThatIsPartitionedOnlyFromTheControlRoles` and `reopensARangeWithoutTheOperatorAfterFiveUnrelatedKills`.

**Cost.** Work that does kill its server without an exception kills one more at each retry: eight in the first day, and then about one a day.
