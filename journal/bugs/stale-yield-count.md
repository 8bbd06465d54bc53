# An earlier, repaired outage made a coordinator block all recoveries for minutes

**Found by.** The independent check of request histories.

**Symptom.** An elected coordinator that reached no NameNode kept its role for 171 s, until the link was repaired.

**Cause.** The timeout of a takeover grew with each yield, also those of an active coordinator that was cut off, and only an activation reset it.

**Fix.** Only the yield of a takeover that reaches the file store counts, and any new catalog record resets the count. A takeover whose file store is silent for 15 s yields, whatever the count, and stops before its rename if another coordinator was elected meanwhile.

**Test.** `SlowTakeoverTest.earlierOutageDoesNotProlongATakeoverWithoutTheFileStore`.

**Cost.** During an outage of HDFS, the coordinators pass the election around every 15 s.
