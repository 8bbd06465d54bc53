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

## Open
- At 1.5 million writes/s each client batch fans out to 380 servers with two or three rows each, and p99 is 0.4 s or more.
- Early writes took 18 to 36 s to reach all ranges. Reassignment explains 13 s; the rest is not explained.
