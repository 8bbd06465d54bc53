# A query that ended its receiving server could reach every server

**Found by.** A review of issue 50's rule that a fatal request stops at its second victim.

**Symptom.** In a simulation, a third server ran a query during which two had died. No such query is known today.

**Cause.** The coordinator isolated only the work of ranges. [`froe-client` stops after two servers](query-retries-without-limit.md), but Google's clients and an application's own retries do not.

**Fix.** A server reports a query once it has reserved 8 MiB or computed 4 million steps, and waits up to 200 ms for the answer, which lists the isolated queries. The coordinator applies the policy of other requests to these reports.

**Test.** `QueryRetryTest.serversRefuseAQueryThatEndedTwoOfThem`.

**Cost.** Reasoned: one round trip to the coordinator for each such query. `WorkReportResponse` has a new field, which is set only after finalization. Until then no merge is isolated.

**Limits.** The record is in the coordinator's memory, so a takeover allows two more deaths. A retry that arrives before the second server is fenced still runs. A query that ends its server below both amounts is not tracked, and neither is an unconditional write or a collector's request.
