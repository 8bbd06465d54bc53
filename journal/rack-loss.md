# A rack loss on separate machines

The machines and commands are in `docs/scaling.md`. Each run was made once.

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

ZooKeeper still uses 0.9 cores. Its Prometheus provider was not changed.

## 401 servers, one table (commit `ad3261f`): 13.3 s for 135 GB
| Seconds after the fault: first, median, last log | One crash | Rack crash | Silent rack |
|---|---|---|---|
| Suspected | 0.2 | 0.1, 0.2, 0.4 | 7.1, after a takeover at 5.9 |
| Sealed | 1.3 | 1.8, 2.9, 5.3 | median 9.3, last 9.9 |
| Split | 1.6 | 2.7, 5.0, 7.3 | median 10.9, last 11.6 |
| Replayed | 3.8 | 7.4, 10.6, 13.3 | median 16.5, last 18.6 |

## The 4,034 takeover messages
`RackLossTest` at 4,000 servers once counted 54 more than one for each server. The guess was a reconnect that raced with the election's notice; 60 seeds of a takeover showed none. The parent of `80e568a` reproduces the count, and the extra messages are routing updates of the old term, still in the simulated network when the count began. The test now lets them arrive first. It has not been rerun at 4,000 servers.

## Open
- **Blind writes in a rack's loss (6.6 s).** Under the split's load a lease recovery takes over 1 s, and the retry at 1 s cancels it: 17 of 40 open files needed two attempts and one needed three, which was the 5.3 s seal. A first retry after 2 s should help here, and would cost 1 s when the DataNode that leads the recovery has failed. Not tried.
- **One crash (3.9 s).** Fencing took 1.0 s, and the slowest of 135 owners 2.3 s for 52 MB, against a median of 1.4 s.
- **Cold start (65 s).** Both coordinators used all 8 cores and logged nothing for 2 to 4 s at a time, soon after they began 256 seals at once. One lost its ZooKeeper session, and the catalog went from term 3 to term 6. The last term sealed 379 logs in 11 s. It looks like collector pauses, but there was no log of them, and six local DataNodes could not hold 400 open logs for a reproduction. The limit was 128 seals before this run, and may matter.
- **Steady p99 (148 ms).** The median write took 32 ms at the best generator and 90 ms at the worst, so much of it is on the generators' side, which used 4 of 8 cores for 22,000 RPCs/s each (computed). Not profiled.
- **Healthy ranges paused for 2.7 s** in the rack crash. Each generator reports its slowest server, and only two servers were named with over 1.9 s. One of them was switching log files.
- In the cold start of 13 servers, the last client probe succeeded 13 s after the coordinator saw all ranges serve. Not explained.
