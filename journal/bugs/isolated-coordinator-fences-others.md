# A coordinator in an isolated rack fences the other racks' servers

**Found by.** An independent check on separate processes.

**Symptom.** The active coordinator's rack had two of four servers, and was cut off for 5 s. It gave the other two the verdict `host-silent`. In two of four runs those fences became durable after the link had returned, and both healthy servers exited. No data was lost.

**Cause.** `SilenceRules` trusts witnesses unless a majority is late, so also at exactly half. It then requires only as many racks as it still hears, which is one.

**Fix.** If all servers that it hears are in one rack, and either other racks exist or half of the servers are late, the witnesses count only after a sync of the catalog. That sync must begin within their silence, and the silence must last 0.4 s beyond its end. Otherwise the returning link would complete the sync before the witnesses' next probes. The sync starts after 0.4 s of silence, so a quick one delays no verdict. This also covers two servers, and an isolated rack with most servers.

Requiring a strict majority would have left clusters of two servers or two racks to the lock's timeout.

**Test.** `IsolatedCoordinatorTest`.

**Cost.** Reasoned: in such clusters, a catalog sync that takes over 0.2 s delays the verdict by the excess. Each silence adds a barrier record, at most every 5 s unless a verdict waits.
