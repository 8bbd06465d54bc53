# A rack loss on separate machines

The machines and commands are in [the figures of 0.1.0](../measurements/figures-0.1.0-scaling.md). Each run was made once.

## 50 servers, 4 lost with 27 GB (commit `bcf7160`): 40.7 s
The logs were sealed at 1.3 s and split at 13 s. The rest was the fetch: each new owner pulled 600 MB uncompressed at about 22 MB/s, one log after another. On one machine the fetch is a memory copy, so nothing had shown this. Pieces now travel compressed between hosts, in random order, and logs share the fetch threads.

## 400 servers, 20 lost with 126 GB (commit `3594670`): 38.8 s
| Phase, over the 20 logs | Seconds after the fault |
|---|---|
| Suspected | 0.2-0.6 |
| Sealer finished | 2.7-5.4 |
| Reassigned | 4.6-13.0 |
| Replayed | 28.7-38.7 |

- **Uneven owners.** About half of the 380 survivors fetched nothing, and others fetched 1.4 GB from 13 logs. An owner with one share of 113 MB opened its ranges 2.7 s after the assignment. An even spread is 330 MB each. The assigner ordered servers by range count alone, so those that already had fewer ranges were chosen for log after log. It now orders them by pending replays first. Lateness of heartbeats is now relative to the median, because a lagging event thread made healthy servers look late; the uneven spread of new tables in this run points to that, but it was not confirmed.
- **A lagging event thread.** Seals that had finished at 5 s were acted on as late as 13 s. Status listings and the split queue ran on that thread, and were moved off it.
- **The control machine was busy.** ZooKeeper served 4,500 reads/s from the lock service's periodic checks, and its Prometheus provider used a whole core on them. Not changed.
- **Sealing is slow at this size:** listing a log took 1.3 to 2.8 s, against 0.15 s at 50 servers. Not yet profiled.

## 400 servers again (commit `27ab449`): no result
The benchmark queried the victims' backlog so close to the scheduled fault that the answer came after it. It then failed and deleted its tables in mid-recovery. It now queries before the countdown. The only usable figures: the sealer finished by 6.8 s, and all logs were reassigned within 0.1 s of that, so the event thread no longer lagged.

## A benchmark that needs no schedule
The spoiled run depended on a fault time that generators and injector had to agree on, and each generator had a table of its own. `bench distributed` shares one table, and starts to probe a range when its route changes, which is the first moment at which a request could succeed. A fault at any time is then measured.

## Three rehearsals on 51 servers
| Commit | One crash | Three servers and DataNodes | Silent, with the coordinator | Cold start |
|---|---|---|---|---|
| `ba9c8c7` | 5.7 s | 12.2 s | 19.9 s | 38 s |
| `dd30abe` with the CPU probe; 20 fetch threads on every second VM | 4.9 s | 10.0 s | 33.4 s | |
| `ad3261f`, 24 fetch threads | 4.9 s | 10.0 s | 15.9 s | 45 s |

Each ran on new VMs, whose noise is as large as most of these differences.

- **Fetches waited for the network.** An owner opens one connection for each of 240 outputs. With 6 threads, owners of about 170 MB needed 1.3 to 3.6 s, most of them over 2.2 s; with 20 threads, on alternate VMs of the same run, 1.2 to 2.0 s.
- **One slow VM set the heal time:** 11 s against a median of 6 s, while its host took 1.5 of its 4 cores. Servers now time a small sort, and the slowest get no recovered ranges. Among VMs with equal settings, a probe of 1,290 microseconds went with a replay of 8 s, and one of 800 with 6 s. The gain of the rule itself was not measured.
- **The 33 s was a bug.** A lease recovery raised the replicas' generation stamp, and the retry after 1 s superseded its commit. With one peer dead, `RecoveryGuard` then verified the replica under the old stamp, and failed in every later attempt, so the log waited for the 22 s fallback. It now opens the stored replica. A replica that the first attempt cut below its noted synced length would still refuse, by the source; that was not seen.
- **A cold start copied logs through the coordinator,** at 90 MB/s for 10 s. A kill in mid-sync leaves one replica shorter, it stays out of the recovery, and the sealer copied the whole file. Now four seals copy at once and the others give HDFS 10 s. The cold start at this size was no faster afterwards.
- **A limit on a client's RPCs did not help.** The guess was that two or three rows per RPC caused the p99. With one write RPC in flight per server, a client VM sent 23,000 packets/s instead of 51,000, and the p99 of a batch rose from 73-86 to 117-120 ms. No limit was built.
- **Early writes were not late** in any of these runs: they followed the reassignment within 0.1 to 1.8 s. The earlier 36 s was not reproduced.

## Control plane changes
| Change | Before | After |
|---|---|---|
| One listing finds a log's closed files, instead of a call for each; ZooKeeper, NameNode and coordinator on their own VMs | listed after 1.3-2.8 s at 400 servers | 0.4-0.8 s, with the start of lease recovery |
| A server reads the elected coordinator only after an event | 4,500 ZooKeeper reads/s | 1,830 |
| Watches of outputs are answered in rounds | one answer for each task and owner, at worst | 500 owners and 200 tasks: at most 5 answers each, in a unit test |
| With many logs, each survivor gets two shares; with one log, 50 MB each | 71 owners for each of 20 logs, by the formula | 38 at most; not measured by itself |
| HDFS declares a DataNode dead after 60 s, which is after any split that P4 allows | 10 minutes | three replicas 68 s after the fault |

ZooKeeper still used 0.9 cores, and I blamed its Prometheus provider. With 400 sessions and 1,600 reads/s on a 32-core machine, one run each, the provider had 0.06 of 0.59 cores, and the handoff to 64 worker threads 0.26. Reading on the selector threads gives 0.36 cores, and was chosen. Dropping the provider's summaries gives 0.51 by itself and 0.23 with that; it loses the latency metrics, and was not kept.

## 401 servers, one table (commit `ad3261f`): 13.3 s for 135 GB
| Seconds after the fault: first, median, last log | One crash | Rack crash | Silent rack |
|---|---|---|---|
| Suspected | 0.2 | 0.1, 0.2, 0.4 | 7.1, after a takeover at 5.9 |
| Sealed | 1.3 | 1.8, 2.9, 5.3 | median 9.3, last 9.9 |
| Split | 1.6 | 2.7, 5.0, 7.3 | median 10.9, last 11.6 |
| Replayed | 3.8 | 7.4, 10.6, 13.3 | median 16.5, last 18.6 |

## The 4,034 takeover messages
`RackLossTest` at 4,000 servers once counted 54 more than one for each server. The guess was a reconnect that raced with the election's notice; 60 seeds of a takeover showed none. The parent of `80e568a` reproduces the count, and the extra messages are routing updates of the old term, still in the simulated network when the count began. The test now lets them arrive first. It has not been rerun at 4,000 servers.

## The misses at 400 servers, reproduced on 24
No second run of 400 servers was possible. A cluster of 24 had the same VMs for its 16 survivors, the same load on each, and as many log bytes for each as the rack's loss: 8 servers and 2 DataNodes crash with 37 million unflushed writes. It is commit `0e7a42d` with the changes named.

### Blind writes
At 400 servers 17 of 40 open files needed a second lease recovery, because the retry at 1 s cancelled a working attempt. Three alternating rounds, in seconds:

| | Slowest fence | Files of 16 that were restarted | All ranges accept writes | Healed | Slowest healthy request |
|---|---|---|---|---|---|
| Before | 3.7, 2.9, 2.6 | 6, 6, 7 | 5.0, 4.2, 5.5 | 9.1, 8.1, 10.2 | 1.2, 0.8, 1.8 |
| No [busy loop](cold-start.md) in a DataNode's calls to its peers | 1.7, 1.0, 1.8 | 5, 0, 3 | 3.8, 3.8, 3.6 | 8.1, 11.4, 8.8 | 1.2, 1.4, 1.1 |
| The same, and no first retry while all three DataNodes answer | 1.3, 1.4, 1.4 | 0, 0, 0 | 2.9, 3.4, 3.5 | 7.5, 9.2, 8.2 | 0.6, 1.2, 0.9 |

Both were kept. A fixed first delay of 2 s was not built: it would add 1 s whenever the leading DataNode has failed, and a ping tells the two cases apart. Writes still follow the reassignment by 0.3 to 1.4 s, on saturated VMs.

### Healthy ranges (2.7 s)
The two servers with slow requests were on VMs that used 3.4 of 4 cores and lost 0.4 to their hosts for the whole recovery. Their longest collection took 0.27 s, and only one switched log files. That points to CPU saturation; the small cluster reached 1.8 s before the changes above. One run with `split.remote-fetch-threads=6` and `split.max-bytes-per-second=80MB` had a slowest healthy request of 0.32 s, but healed in 13.6 s instead of 8, so the defaults stay. Its slowest fence took 2.9 s without any retry, which is unexplained.

### One crash (3.9 s)
Detection, fence and assignment took 1.5 s. The 135 owners then fetched for 0.8 to 2.0 s (median 1.3) and sorted for 0.1 s, so the 240 small fetches of each owner are the cost. On the small cluster, with 264 tasks and 46 MB for each owner, every second server got 96 fetch threads instead of 24. They needed a median of 1.4 s against 1.2 s, so more concurrency is no remedy. That run is not a faithful model, because each of its workers served 11 outputs instead of one. Fewer, larger tasks and warming up every DataNode's lease recovery were not tried.

### Peak with random batches (37%)
The guess was the client's fan-out: a batch of 1,000 rows gives each of 400 servers 2.5 rows. On 23 servers, with as many rows in flight for each server, batches of 60 rows reached 2.77 million writes/s and batches of 1,000 reached 2.79, or 120,000 for each server. Entries coalesce under load, so fan-out by itself costs nothing there; that cluster had 2 clients, not 25. In the 400-server run the median server VM used 2.9 of 4 cores and the idlest 1.3, while a tenth were saturated, and no generator was. Every batch waits for those VMs, and the balancer was off. A closed loop for each server, which does not wait for them, reached 88%.

### Steady p99 (148 ms)
The small cluster had 61 to 100 ms in the first seconds after loading the backlog, and 46 to 51 ms when warm, at about the same RPC rate for each server and generator, so it does not reproduce the miss. At 400 servers the generators spent over half of their busy time in the kernel, at 50,000 packets/s, and those that lost most time to their hosts were the slowest: a median write of 33 ms with none lost, and 84 ms with one core lost. Small writes have since moved to [a shared stream](write-throughput.md#single-rows), which was not measured on separate machines.

## `bench rack` against HBase
- **A ratio of 59 was an artifact.** At 8 servers HBase's client saw the heal after 181 s, and Froe needed 3.1 s. HBase's master had finished after 29 s: the benchmark sent a new probe to each of 800 regions every 100 ms without waiting, and each had to locate its region. With one outstanding probe for each region the client's time is within 3 s of the master's. Three runs at 16 servers, which all passed 150 s without a heal, came before that change and say nothing about HBase.
- **At 40 servers** HBase split 179 of 520 files in 135 s. The NameNode then found no storage for new blocks with most of the disk free, which fits a reservation of 128 MB for each open output file. It now gets blocks of 4 MB.
- **Froe's profile at 40 servers** (CPU seconds by thread, in 15 s around a heal of 10.8 s): the servers' optimizing compilers 112, DataNodes 55, the servers' gRPC threads 31, and split, fetch and sort together 42. Each survivor had written 48 MB, less than `split.warm-up-size`, so none had compiled the recovery before the fault, and 20 JVMs did so at once. A server under the target load passes that size in two minutes. With `--set split.warm-up-size=24MB`, one run healed in 8.1 s and 215 CPU s, against 10.2 and 14.9 s (285 and 411 CPU s) without it.

## Unexplained
- In the cold start of 13 servers, the last client probe succeeded 13 s after the coordinator saw all ranges serve.
- `ControlPlaneScaleIT` once fenced 2 of 400 stubs while it created its table, at a load average of 50. The stubs share one JVM, so a pause longer than their 4 s sessions would do that, but the run's logs are gone. With everything on two cores the test created the table and fenced none before it was stopped. Its failure now prints each recovery's reason.

## 51 servers with standbys (commit `de84faf2`)

One run on 4-core VMs, with HA NameNodes, three ZooKeepers, 10,200 ranges and 191,250 writes/s. Each failing server held 42 million unflushed writes. The ranges had no flushed files, no history checker ran, and the writes were not read back.

| Fault | Healed | Slowest healthy request |
|---|---|---|
| One server crashes | 0.64 s | 0.39 s |
| Three servers and their DataNodes crash within 1.1 s | 0.91 s after the last, 2.0 s after the first | 0.68 s |
| Three hosts go silent, with the active coordinator, NameNode and a ZooKeeper | about 9 s | 1.7 s for two generators, 6.8 to 7.7 s for four |

- **The new coordinator did not wait for the standbys.** A server learns of it through ZooKeeper, and 14 of 44 connected 0.7 to 2.8 s after the takeover. Assignment waited 0.5 s, so a fifth of the ranges were recovered cold, and all three logs were split whole. The healthy requests of 7 s are unexplained.
- **The balancer defeats the `backlog` step.** It moved half of the loaded servers' ranges away, and they were left with under 0.5 GB. It was turned off for the faults above. With the defaults, the load must be even, or the balancer must stay off until the backlog is written.
- **A write's p50 was 20 to 30 ms, and a sync's mean 14 ms** (one server), with connections that took 1 to 4 ms to open. A write waits for half of the running sync and for its own, and a sync crosses three links in sequence. Sending to the three DataNodes in parallel would remove two of them, and a second outstanding sync the half. Neither was tried.
- **Load:** a server had 62 connections and used 0.35 cores, two thirds of it on network threads. The coordinator used 0.19 cores and the NameNode 0.35. With HA, each directory check is an edit, five a second for each server.
- `admin flush` of 10,200 ranges took over 45 s, because a server flushes one range at a time for an operator.
