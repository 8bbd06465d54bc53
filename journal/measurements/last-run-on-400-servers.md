# The last runs on 400 servers

## Questions that one machine cannot answer

[The previous run](rack-heal-on-400-servers.md) left these. They depend on the NameNode's and the coordinator's load from 400 servers, so no smaller cluster answers them.

1. Before the fixes of recoveries: does a power loss heal without a yield of the coordinator, now that file opens have their own queue? Which errors do writes get meanwhile? What does a silent rack with the control roles still wait for? Were the history checker's outages its own garbage collections? This run needs no backlogs.
2. After those fixes: how long do the three faults take with full backlogs, and is a healthy server fenced?

Twelve VMs rehearse the scripts first.

## Before the fixes

One run of `afe96a86`, with a profiler on the coordinators, two history checkers and no backlogs. The VMs were noisier than before: their hosts took 11% of the median worker's time, 38% at the 90th percentile, and 25 to 40% of the second control host's. All 391 million acknowledged writes were read back.

| Fault | Result |
|---|---|
| None | 16 servers were fenced in five minutes, 15 as silent for 1 s. Their VMs had lost 45 to 71% of their time just then |
| A rack crashes | Reassigned after 0.6 s or more, the median standby open after 1.1 s, healed after 6.6 s |
| A rack goes silent with the control roles | NameNode active after 2.7 s, coordinator after 6.7 s, first verdict after 8.3 s, writable after 13.3 s, healed after 22 s |
| Power loss | Coordinator active after 31 s, without a yield. Reassigned after 50 s, and 99% of the ranges open after 66 s. **Not healed after 137 s,** when the load was stopped. Six servers were fenced |

The power loss showed two bugs: [file opens](../bugs/file-opens-delay-reads.md) and [route pages](../bugs/route-pages-saturate-coordinator.md). Its 70 million failed writes all got `UNAVAILABLE` in the client, whose bounded buffers were full after 25 s.

Neither checker gave a verdict: each used four to five cores, and had not read its 200,000 rows 70 s after the stop. The one with the parallel collector paused for 0.2 to 0.4 s in the samples that we read, so that does not explain the earlier outages of 11 s. A saturated checker still might.
