# A query that ended its receiving server could reach every server

**Found by.** A review of issue 50's rule that a fatal request stops at its second victim.

**Symptom.** In a simulation, a third server ran a query during which two had died. No such query is known today.

**Cause.** The coordinator isolated only the work of ranges. [`froe-client` stops after two servers](query-retries-without-limit.md), but Google's clients and an application's own retries do not.

**Fix.** A server reports a query once it has reserved 8 MiB or computed 4 million steps, and waits up to 200 ms for the answer, which lists the isolated queries. The coordinator applies the policy of other requests to these reports.

The record was first in the coordinator's memory, so each takeover allowed two more deaths. It is now in the catalog, as a `WorkFailuresChanged` for the range 0 and a field of the snapshot's header.

**Test.** `QueryRetryTest.serversRefuseAQueryThatEndedTwoOfThem`.

**Cost.** Reasoned: one round trip to the coordinator for each such query. That record and the new field of `WorkReportResponse` are used only after finalization. Until then no merge is isolated.

**Limits.** A retry that arrives before the second server is fenced still runs. A query that ends its server below both amounts is not tracked. [Writes](fatal-write-reaches-every-owner.md) have their own threshold.
