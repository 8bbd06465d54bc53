# A coordinator in an isolated rack fences the other racks' servers

**Found by.** An independent check on separate processes.

**Symptom.** The active coordinator's rack had two of four servers, and was cut off for 5 s. It gave the other two the verdict `host-silent`. In two of four runs those fences became durable after the link had returned, and both healthy servers exited. No data was lost.

**Cause.** `SilenceRules` trusts witnesses unless a majority is late, so also at exactly half. It then requires only as many racks as it still hears, which is one.

**Open.** No fix has been tried, and there is no test. Requiring a strict majority would slow the heal of clusters with two servers or two racks. At exactly half, the verdict could instead wait for a sync of the catalog that began during the silence.
