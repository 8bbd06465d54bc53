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

## After the fixes

One run of `9faf024e`, without a profiler, and with 6.1 to 6.3 GB on the two victims that we looked at. The hosts took 6% of the median worker's time and 30% at the 90th percentile. Seconds after the fault or the power-on, until half, 90% and all of the lost servers had finished a phase. The last figure is omitted where an unrelated fence hides it.

| | A rack crashes | A rack is cut off with the control roles | Power loss |
|---|---|---|---|
| NameNode; coordinator active | | 2.0; 5.3 | About 18; 21, without a yield |
| Suspected | 0.17, 0.25 | 7.0, 7.0, 7.0 | 24.7, 25.1 |
| Sealed | 0.46, 0.67 | 7.4, 7.6, 7.6 | 28.4, 28.4 |
| Reassigned | 0.61, 0.68 | 8.2, 9.8, 9.8 | 34.1, 34.8 |
| The new owners have opened their ranges | 0.95, 1.7, 5.0 | 14, 16, 35 | 41, 52, and 72 for second recoveries |
| **Healed, for clients** | **5.5** | **35** | **93.** Two generators had 90% after about 55 |
| `090aea63` | 3.35 | 8.9 | 116 |
| Limit | 0.4 | 2 | Not counted |
| Median worker: user, system, disk wait, stolen, idle | 38, 37, 1, 7, 14% | 26, 38, 2, 6, 23% during the verdicts | 55, 31, 0, 10, 3% from 50 s |
| It sent; it wrote, MB/s | 5; 14 | 8; 15 | 5; 8 |
| They waited for | The read lease, and then processors | The takeover, the event thread, and 50 GB of pieces | The NameNode's start, and then processors |
| Why the last were last | The last host lost 37% of its time | Two saturated hosts replayed cold | Five saturated servers were fenced as hung or silent |

- **The silent rack showed a bug:** [half of its logs were recovered cold](../bugs/successor-ignores-queued-standbys.md). Its fix has not run at this size.
- **The power loss no longer waits for the NameNode.** Its queue held at most 1,754 calls in the samples, against 14,900, and 62,000 listings opened all files. The coordinator counted 99% of the ranges as serving after 57 s.
- **Fences.** There were five outside the faults, on two hosts, and none of a survivor in the two rack faults. The second host was also the last one in all three faults, or among the last.
- **Writes.** Nineteen generators read back their 2,108 million acknowledged writes. The twentieth had not finished after 130 s, when we gave up the VMs. In the power loss, 63 million writes got `UNAVAILABLE` from the client's full buffers.
- **The history checker** found no lost write or wrong read among the five violations that it printed, and counted 51. Those five are outages: four of 61 to 70 s while the backlogs were loaded, and one of 13 s before the crash. It read 18 million rows for 315,000 writes, because each probe round of over 50 ms reads through all 400 servers, which slows the next round. That probably explains its outages in all three runs, but we did not prove it.
- **Not repeated:** the rise to 12 million writes/s, because nothing that limits flushes has changed.

### What stands in the way

Each heal ends with the slowest of 380 hosts, and these VMs have a few that lose a third of their processors. A second standby for each range is untried. A takeover under load took 4.2 s here and 2.25 s before, and 1.4 s more until its first verdict; [the changes for that](../bugs/takeover-delays-first-verdict.md) show no clear gain.

## How to repeat it

| Role | VM | Number |
|---|---|---|
| One server that fails, with a 12 GB heap, and a DataNode | 4 cores, 16 GB | 40, in two racks |
| Two servers with 5 GB heaps, and a DataNode | 4 cores, 16 GB | 180, in 18 racks; two also have a JournalNode |
| Coordinator, NameNode, JournalNode and ZooKeeper | 8 cores | 2; the active one is in the silent rack |
| JournalNode and ZooKeeper; history checker | 4; 8 cores | 1 each |
| Load generator | 8 cores | 20 |

[Deploy](../../docs/operations.md#deploy) them with the failing servers first. The smaller files suit disks of 24 GB. Restart each node that exits.

```sh
for index in $(seq 0 39); do
  for setting in server.memory=12GB log.file-size=200MB log.max-files=40 flush.memory-fraction=0.68 \
      flush.throttle-memory-fraction=0.78; do victims+=(--set "server-$index:$setting"); done
done
bin/froe deploy --hosts hosts.txt --output-dir site --insecure "${victims[@]}" \
  --set balancer.enabled=false --set range.auto-split=false --set range.auto-merge=false \
  --set server:server.memory=5GB --set server:log.file-size=64MB --set server:log.max-files=10 \
  --set store.data-block-size=64MB --set namenode.memory=6GB --set datanode.memory=1GB
```

Start [the checker](../../docs/testing.md#on-separate-machines) on one machine, and generator `$I` on each of 20 others. `$E` lists a few servers.

```sh
bin/froe bench distributed --endpoints $E --generators 20 --generator $I --seed 5209 --table faults \
  --steps flush,backlog,watch --duration 10s --victims 40 --set client.timeout=10m
# After those have exited, two on each machine:
bin/froe bench distributed --endpoints $E --generators 40 --generator $I --seed 6113 --table surge \
  --steps watch --rate 12000000 --devices 25000000 --cells 10 --value-bytes 80 \
  --batch-size 40000 --stop-file stop-$I --set client.timeout=10m
```

Each generator owns consecutive ranges, and prints a line of JSON for each result. Add up their rates, and take the latest of their times. Once they print `watch` lines, note the Unix time and inject a fault. They print when its ranges were `writable_at` and `healed_at`. Before the next fault, wait until `admin ranges --json` shows `standby_ready` for the victims' ranges. Create the file `stop` to have them verify every acknowledged write.

For one server, `bin/froe bench fault --endpoints $E --generators 20 --table faults --server 39 --command "kill -9 $PID"` does those steps and combines the results.
