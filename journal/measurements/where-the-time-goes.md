# Where the time goes on 400 servers

An independent check ran release 97f906be once at full size. [A later run](rack-heal-on-400-servers.md) has the same table after the changes that it led to.

The cluster had 220 worker VMs of 4 cores in 20 racks, with 400 servers and 220 DataNodes, three HA control hosts, 80,000 ranges, and 1.5 million skewed writes/s in batches of 1,000. Heaps were 5 GB; the balancer, splits and merges were off; and the coordinators had a one-line change against [their saturation](../bugs/verdict-queries-saturate-coordinator.md). The hosts took 12% of the median VM's time, 44% at the 90th percentile, and 31 to 43% of the active NameNode's. All 1,258,970,768 acknowledged writes were read back.

Seconds after the fault, until half, 90% and all of the lost servers had finished a phase.

| | A rack crashes: 20 logs, 135 GB, 671 files | A rack is cut off with the active coordinator and NameNode: 16 small logs |
|---|---|---|
| Suspected | 0.01, 0.09, 0.14 | 34.6, 34.7, 34.7 |
| Sealed and reassigned | **10.3, 15.1, 15.9** | 38.5, 38.9, 39.2 |
| Split | 12.3, 16.0, 17.8 | 39.2, 39.5, 39.9 |
| Replayed | 18.9, 22.4, 23.1 | 44.2, 44.8, 44.8 |
| **Healed, for clients** | **23.3** | **45.1** |
| Limit | 0.4: the read lease of 0.22 s, and a fence, two catalog syncs and a write of about 35 ms each. Standbys hold the rest of the data | 2: that, 1 s of silence, and two concurrent takeovers |
| Healthy ranges | slowest request 12.4 s; 23 servers fenced | over 1% of their writes waited 25-27 s |
| Median worker until 90%: user, system, disk wait, stolen, idle | 17, 26, 3, 10, 38% | 14, 27, 4, 11, 40% (first 35 s) |
| It sent; it wrote | 11; 14 MB/s | 14; 18 MB/s |
| They waited for | The NameNode, at 0.3-0.65 s a call: seals, new log files and the mirror each make a series of calls | The NameNode's takeover (13 s), and then the coordinator's |
| Why the last were last | Their seals were last in one queue, and their logs were split whole | No tail: all waited alike |

Before the faults, the median worker was at 14, 24, 4, 12 and 42%. **So the recovery hardly added work: coordination sets the heal time.** The NameNode's latency is derived from the logs, and its cause is not known; the stolen time is a likely part. A row's write took 74 ms (p99 249), and a batch 305 ms (p99 499), at the median generator.
