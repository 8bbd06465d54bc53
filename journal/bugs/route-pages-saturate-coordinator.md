# After a power loss, all servers loaded their routes from the coordinator

**Found by.** [A run on 400 servers](../measurements/last-run-on-400-servers.md), with a profile of the coordinator.

**Symptom.** Servers had opened their ranges 66 s after the power-on, but the coordinator counted them as serving only after 109 s. For those 50 s, route pages took 60% of its event thread's samples, and reports and commits queued behind them.

**Cause.** Servers load pages along a tree, and ask the coordinator when their ancestors fail. The roots' pages were late while 400 recoveries started, so every relay failed at once. The fallback then kept the coordinator slow.

**Fix.** A server marks such a request as `is_fallback`. The coordinator works on one of them at a time, and refuses the others before its event thread. Roots are never refused, so the tree resumes.

**Test.** `RouteRelayTest.slowCoordinatorDoesNotSendEachPageToAllServers`: the coordinator sends 270 pages to 40 servers, and 2,740 without the limit. In the next run on 400 servers, the coordinator counted 99% of the ranges after 57 s.

**Cost.** One field in `RoutePageRequest`. Servers that can reach none of their ancestors share one page for each catalog sync, or load from any other server.
