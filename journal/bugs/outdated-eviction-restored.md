# A new coordinator could continue an eviction that had ended

**Found by.** A review of the code.

**Symptom.** A server misses the coordinator's responses while a node is readmitted, and reports first to the next coordinator. The healthy node is evicted for another probation. A new eviction could be lost in the same way.

**Cause.** `NodeHistory` kept the first verdict of the earlier term that any server reported.

**Fix.** A later verdict replaces it: one with a higher eviction count, or the readmission at the same count. An eviction of this term is never replaced.

**Test.** `HealthViewTest.continuesTheLatestVerdictOfAnEarlierTerm` and `keepsItsOwnEvictionAgainstVerdictsOfAnEarlierTerm`.

**Cost.** Reasoned: the outdated verdict still applies until a current server reports, normally within milliseconds. The count stops at 7, so an eighth eviction can lose against an outdated readmission; the node is then evicted again after five bad rounds.
