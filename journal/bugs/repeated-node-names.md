# Servers with the same `node.name` were taken for one

**Found by.** A reading of the code; the simulation shows that both register under one name.

**Symptom.** By that reading, the verdict missed the death of the earlier one, an eviction drained both, and `admin drain` and `fence` chose the later one. No data depends on names.

**Cause.** Nothing checked that a name is unique.

**Fix.** The coordinator appends the endpoint to a name that a connected, undrained server has, and logs a warning. A refusal would have kept servers of such a cluster out after an upgrade.

**Test.** `StatusOutputTest.givesServersWithARepeatedNameDistinctAndStableNames`.

**Cost.** None.
