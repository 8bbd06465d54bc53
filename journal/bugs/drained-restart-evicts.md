# The documented restart of a drained server evicted it as partitioned

**Found by.** The independent test of the clients.

**Symptom.** With a scan open at SIGTERM, the coordinator evicted the server, and its next incarnation inherited the eviction.

**Cause.** A stopping server closes its port while its heartbeats continue. Its peers reported the refused connections, which looked like a partition.

**Fix.** The server's health report says that it is stopping, and `HealthView` then ignores probes of that incarnation. The rules for silence still apply.

**Test.** `HealthViewTest.evictsServerWithAClosedPortUnlessItIsStopping`.

**Cost.** One field in the health report.
