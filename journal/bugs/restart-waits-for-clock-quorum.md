# After a whole restart, requests that need the time wait for most servers

**Found by.** A reading of the design of the [cluster's time](../decisions/cluster-time.md).

**Symptom.** With a minority of the servers, tables with a max-age rule refuse reads, and all tables refuse server timestamps, for `clock.absence-timeout`.

**Cause.** No process has a confirmed time after such a restart.

**Open.** A minority with right clocks has the same inputs as one with wrong clocks, where an answer would miss cells. Reading at the retention time would instead return cells that expired during the outage. So the requests wait, under the verdict `no_cluster_time`.

**Test.** `UnconfirmedTimeTest.readsUnderAMaxAgeRuleAfterARestartWithAMinorityOfServers`, expected to fail.
