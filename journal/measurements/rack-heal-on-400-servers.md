# The heal of a rack on 400 servers

## Questions that one machine cannot answer

On 32 cores, a rack of 20 servers shares its processors with the survivors, and a round trip takes microseconds.

1. On 80 servers and 53 DataNodes, the smallest cluster with a rack of 20 and several times as many survivors: what do 20 concurrent seals and their replays wait for? [The earlier run](400-servers.md#what-bounds-the-misses) left 3 s unexplained. This run also rehearses the procedure.
2. On 400 servers, after the changes: how long do a rack's crash, a silent rack with the control roles and a power loss take to heal, and where does that time go? Is a healthy server fenced? What breaks first as the load rises towards 12 million writes/s?
3. On the 80 servers again, between those runs: which waits remain after the first changes?

Each figure below is one run, on VMs whose network is a user-space tunnel.

## 80 servers

Sixty survivors were each the standby of about seven dead servers, against one at full size. The load was 300,000 writes/s on 16,000 ranges, with 1.5 GB on each victim.

| Seconds until half, 90% and all | `0a955337` | `25fb1588` |
|---|---|---|
| A rack of 20 crashes: sealed | 0.55, 0.60, 1.23 | 0.43, 0.59, 0.59 |
| Reassigned | 0.75, 0.77, 1.25 | 0.59, 0.65, 0.68 |
| Healed, for clients | 5.7 | 12.3. A profiler starved two servers; the other hosts' last range opened after 3.6 |
| Six servers are cut off with the control roles | 8.3 | 7.4 |
| Power loss: all ranges writable; readable | 54; 58 | Not run |
| Healthy servers fenced | 4 | 1 |

The first run explained the 3 s. The NameNode was fast, but a piece of 20 KB took 0.3 to 2 s to fetch from a worker on another busy host, and messages waited for the mirror. So standbys now [read the tail themselves](../decisions/warm-takeover.md). In the second, the survivors' processors were the bound: their idle time fell from 41 to 9%, and the JIT compiler took as much of the increase as the replays.

## Where the time goes on 400 servers

Commit `090aea63`; [Scaling](../../docs/scaling.md#400-servers-measured) has the set-up. Each victim held 6.3 GB unflushed. The hosts took 4% of the median worker's time, 17% at the 90th percentile and 57% at most. They took 16 to 48% of the second control host's, which was active from the silent rack on.

Seconds after the fault or the power-on, until half, 90% and all of the lost servers had finished a phase.

| | A rack crashes | A rack is cut off with the control roles | Power loss |
|---|---|---|---|
| NameNode; coordinator active | | 1.7; 3.6 | About 16; 27, and a successor after 92 |
| Suspected | 0.16, 0.17, 0.24 | 5.9, 6.0, 6.0 | 28.8, 28.9, 29.2 |
| Sealed | 0.35, 0.38, 0.48 | 6.6, 6.8, 6.8 | 31.6, 32.0, 32.0 |
| Reassigned | 0.57, 0.67, 0.67 | 6.9, 6.9, 6.9 | 37.4, 38.8, 38.9 |
| The new owners have opened their ranges | 1.05, 1.7, 3.2 | 7.0, 7.4, 8.3 | 47, 50, and 115 for a second recovery |
| **Healed, for clients** | **3.35** | **8.9** | **116** |
| `9002e5b1`; 97f906be | 6.6; 23.3 | 15.1; 45.1 | 86; never |
| Limit | 0.4: the read lease of 0.22 s, and a fence, two syncs and a write | 2: that, 1 s of silence, and two concurrent takeovers | Not counted |
| Median worker until 90%: user, system, disk wait, stolen, idle | 35, 37, 2, 5, 20% | 25, 39, 2, 4, 28% | 42, 24, 1, 5, 28% |
| It sent; it wrote, MB/s | 6; 16 | 6; 17 | 5; 6 |
| They waited for | The read lease, and then for processors | The new coordinator's event thread | The NameNode's queue |
| Why the last were last | Slower machines. The hosts of the three last servers lost 35 and 46% of their time | As in the crash | A yield of the coordinator, and one fenced server |

Before the crash, the median worker was at 18, 37, 3, 4 and 34%. A row's write took 54 ms (p99 169), and a batch 257 ms (p99 547). The slowest batch of a generator in 5 s took 0.4 to 1.7 s without a fault, so the goal of 1 s for healthy ranges cannot be shown here.

### What stands in the way

- **The crash.** Coordination now takes 0.67 s, and the median standby serves after 1.05 s. The heal is the slowest of 380 standbys, which run that code for the first time on hosts with a third of their processors idle. An assignment reached the slowest host 1.9 s late. Untried: a second standby for each range, and a warm-up of that path.
- **The silent rack.** The coordinator's takeover took 2.25 s, and its first verdict came 1.6 s later. The fence's sync then took 0.7 s to reach the event thread, and the seals' results 0.45 s, behind 380 servers' first reports. [Later changes](../decisions/event-thread-costs.md) to that thread have not run at this size.
- **The power loss** is slower than on `9002e5b1`. Nine tenths of the servers had opened their ranges after 50 s. Their 350,000 calls to open data files then [filled the NameNode's queue](../bugs/file-opens-delay-catalog.md), the catalog could not sync, and its coordinator yielded. The generators counted 62 million writes as failed, and none in the other faults; their errors were not recorded.

### Fenced servers

None was fenced under the steady load, in the two rack faults, or at 12 million writes/s. After the power loss one was, for pings of 528 ms. Another got the verdict for a hang of 2.7 s, while the catalog could not record it.

### The history checker

It found no lost write, wrong read or write by a fenced owner. It reported 123 outages above its limits, and printed five: healthy ranges that did not serve it for 11 s, from 3.5 s after the crash. The generators' slowest request to a healthy range took 1.6 s then. The checker's own VM was saturated and sent almost nothing for six of those seconds, so we suspect its garbage collector, but did not prove that. Its longest outages were 16, 12 and 116 s.

## Towards 12 million writes a second

Forty generators wrote rows of ten values to a second table.

| Seconds | Million writes/s | |
|---|---|---|
| 40 to 100 | 11.3 to 11.6 | Before the flushes |
| 100 to 180 | 7.3 to 12.6 | Flushes began |
| 180 to 220 | 2.6 to 3.3 | The logs reached twice their 640 MB, and servers refused writes. In all, 43 million failed |

**The NameNode still breaks first.** It created 400 to 1,000 files a second, with up to 2,600 calls queued for 1.2 to 1.8 s. The priority queue held: in five of six samples, a file's opening took 4 to 10 ms. These small logs need about 1,100 files a second, and the default log a tenth of that. One file for many ranges is untried.

We then stopped 28 generators, which began to verify their rows, and left 3.6 million writes/s. That is about what the flushes had sustained, not 80% of it. The rack crashed again, and the coordinator was killed 0.45 s later, after the seals. Its successor was active after 1.6 s, reassigned after 3.8 s, and clients healed after 5.0 s. We did not find what the reassignment waited for.

During the last scans, the second control host lost half of its processors' time. Its coordinator and NameNode were replaced as silent, and the coordinators [fenced each other twice more](../bugs/bypass-causes-takeover-cycle.md).

## One machine

`0a955337` and `ea338f27` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. The first three benchmarks ran at once, on 10, 14 and 8 cores. Each recovery benchmark read back all its writes.

| | `0a955337` | `ea338f27` |
|---|---|---|
| A rack crashes, with [NameNode responses of 500 ms](figures-development.md#racks-before-4fca32fc), s | 11.3; 60.3; 66.5 | 4.34; 1.77; 5.00 |
| A rack crashes, with HA, s | 1.03; 1.08; 1.24 | 0.77; 0.86; 0.86 |
| Single writes, CPU s per million | 272; 214; 326 | 235; 275; 271 |
| Batches of 1,000, thousand writes/s | 472; 496; 389 | 510; 415; 431 |
| A server with 7 million unflushed writes crashes, s | 0.75; 0.82; 0.71 | 0.56; 0.54; 0.51 |

The first row used the later commit's benchmark for both, through `--release`. We did not trace its spread; [a new segment](../bugs/new-segment-with-quorum-abandoned.md) in the heal would explain it. The next three used [these commands](cost-of-fixes.md), and the last [these options](../decisions/heal-time.md#the-warm-heal-beside-6d95c1a5). The changes were not timed one by one here; their own entries have single runs.
