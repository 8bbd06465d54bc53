# Figures of release 0.1.0: scaling

Every run behind that release's [Scaling](../../docs/scaling.md) page, with its commit, as it was recorded then.

The target is 400 servers, 80,000 ranges and 800,000 file references, in racks of 20 servers. Each
section says whether its figures are measured, simulated or extrapolated.

**400 servers were measured once, and six targets were missed there.** The causes of two, the cold start
and the blind writes, have since been fixed, but those fixes were measured only on
[24 servers](#a-rack-on-24-servers-measured-three-runs) and with [400 stubs](#control-plane).

## Separate machines (measured, one run of each size, commit `ad3261f`)

Each cluster had one table with 200 ranges for each server (80,000 on the largest), a foreground load
of 3,750 writes/s for each server, and the history checker on. One server crashes first, which leaves
12, 50 and 400. Every failing server held a full backlog: 42 million writes, 6.7 GB in about 31 files.

| | 13 servers | 51 servers | 401 servers | Target at 400 |
|---|---|---|---|---|
| Create the table, until every range has acknowledged a write | 0.9 s | 2.1 s | 8.0 s | 60 s |
| Steady ingest, writes/s | 48,750 | 191,250 | 1.5 million | 1.5 million |
| Its p99 of a write | 53 ms | 247 ms (1) | 148 ms (2) | 100 ms: **missed** |
| Peak with a closed loop for each server, writes/s | 1.4 million | 4.8 million | 39.2 million | 4.5 million |
| The same, for each server | 111,000 (3) | 93,000 | 98,000 | within 20% of 12 |
| Peak with batches of 1,000 random rows, writes/s | 1.5 million | 3.0 million | 16.7 million | 4.5 million |
| The same, for each server | 114,000 | 58,000 | 42,000 (4) | within 20%: **missed** |
| One server crashes: healed | 7.5 s | 4.9 s | 3.9 s | 3 s: **missed** |
| Servers in a rack, and their backlog | 1, 7 GB | 3, 20 GB | 20, 135 GB in 629 files | |
| The rack crashes with its DataNodes: healed | 11.9 s | 10.0 s | **13.3 s** | 15 s |
| The same, until all its ranges accept writes | 2.5 s | 5.2 s (5) | 6.6 s | 5 s: **missed** |
| The same, until every block has three replicas | | 73 s (6) | 68 s | |
| A rack goes silent with the active coordinator: healed | 18.3 s | 15.9 s | 18.7 s | 25 s |
| Coordinator takeover in that fault, from the election | | 1.3 s | 1.2 s | 2 s |
| Slowest request to a healthy range: one crash; rack crash; silent rack | 1.7; 0.9; 1.4 s | 1.1; 2.1; 0.9 s | 0.8; 2.7; 1.9 s | 2 s: **missed** once |
| Servers with ranges that were fenced while healthy | 0 | 0 | 0 (7) | 0 |
| Cold start after SIGKILL of every process, under load | 57 s | 45 s | 65 s (8) | 60 s: **missed** |
| Acknowledged writes of the fault run that were read back; lost | 136 million; 0 | 331 million; 0 | 2,071 million; 0 | 0 |
| History checker violations | 0 | 0 | 0 | 0 |

1. One window of 5 s, as at 13 servers. One VM lost 2.6 of its 4 cores to its host. An earlier run on other VMs had 61 to 70 ms.
2. The median over 25 generators and four windows of 5 s, which ranged from 101 to 195 ms. A whole
   batch of 1,000 rows waits for the slowest of about 370 servers, and had a p99 of 314 ms.
3. Its one generator was close to saturation, so this may be too low.
4. Every batch needs every server, so the slowest VMs set the rate: a tenth were saturated, and the
   balancer was off. On 23 servers, batches with as few rows for each server reached 120,000 for each.
5. One of the three servers was killed 1.8 s late.
6. From an earlier run, at commit `ba9c8c7`. HDFS declares a DataNode dead after 60 s.
7. One restarted server without ranges was told to exit during the takeover, because it committed
   before it had registered. That is fixed.
8. With 42 GB unflushed. The coordinators stalled for seconds while they sealed 379 logs, and replaced
   each other three times, which cost 28 s. [The stalls are fixed](../decisions/cold-start.md).

[The journal](../decisions/rack-loss.md) has the phases, and what is known about each miss.

### A rack on 24 servers (measured, three runs)

The 16 survivors have the VMs, the foreground load and the 370 MB of log for each that the 400-server
rack loss had. Eight servers with 37 million unflushed writes crash with their two DataNodes. The code
is `0e7a42d` with the changes to sealing up to `79c5c75`. No run lost a write.

| Seconds | Without those of `94bda82` and `79c5c75` | With them |
|---|---|---|
| Slowest fence of a log | 3.7, 2.9, 2.6 | 1.3, 1.4, 1.4 |
| All ranges accept writes | 5.0, 4.2, 5.5 | 2.9, 3.4, 3.5 |
| Healed | 9.1, 8.1, 10.2 | 7.5, 9.2, 8.2 |
| Slowest request to a healthy range | 1.2, 0.8, 1.8 | 0.6, 1.2, 0.9 |

A recovery saturates such VMs. Where healthy ranges matter more than the heal time, set
`split.remote-fetch-threads=6` and `split.max-bytes-per-second=80MB`: in one run their slowest request
took 0.3 s, and the heal 13.6 s. The generators are those [below](#repeat-it), two of them, with
`--ranges 4800 --devices 400000 --rate 90000 --read-rate 1000 --batch-size 60 --victims 8 --backlog-writes 4600000`.

### Hardware and its noise

| Role | VM | Number at 401 servers |
|---|---|---|
| Two servers with 6 GB heaps, and a DataNode | 4 cores, 16 GB | 180, in 18 racks |
| One server that fails, with a 12 GB heap, and a DataNode | 4 cores, 16 GB | 41: two racks and one more |
| Coordinator; the active one is in the silent rack | 8 cores | 2 |
| NameNode; ZooKeeper; history checker | 8; 2; 4 cores | 1 each |
| Load generator | 8 cores | 25 |

The smaller clusters had control VMs of 1 or 2 cores, and 1 and 3 generator VMs. The network was a
user-space tunnel with round trips of 2 ms or more, which used 0.3 to 0.5 cores of each server VM.
Processors differed by up to a factor of 2. At the steady rate the median server VM used 1.8 cores, and
the host took 0.1 cores from the median VM and 1.8 from the worst. NameNode high availability and a
ZooKeeper ensemble were not run at these sizes, and the peaks lasted 8 s, without flushes.

### Heal time by workers and by backlog

| Surviving servers | Log that was split | For each new owner | Heal time of a crash |
|---|---|---|---|
| 12 | 7 GB | 590 MB | 7.5 s |
| 50 | 7 GB | 140 MB | 4.9 s |
| 400 | 7 GB | 52 MB, on 135 owners | 3.9 s |
| 47 | 21 GB | 450 MB | 10.0 s |
| 380 | 141 GB | 370 MB or more | 13.3 s |

Detection and sealing take 0.9 to 1.3 s for one log, and up to 5.4 s for a rack's. The rest follows the
bytes for each owner, and the speed of the slowest one. At 400 servers the median owner of a single
log needed 1.4 s and the slowest 2.3 s; in the rack's loss they needed 5.0 and 10.6 s.
[Performance](figures-0.1.0-one-machine.md#by-number-of-workers) has the same curves on one machine.

### Load on the control plane at 400 servers

| | Steady | During the rack's recovery |
|---|---|---|
| ZooKeeper | 1,830 requests/s; 0.9 cores | 1,720 requests/s; 0.9 cores |
| NameNode, with DataNode heartbeats | 3,800 calls/s; 0.6 cores | 4,700 to 5,700 calls/s; 1.0 cores, at most 1.4 |
| Active coordinator | 0.3 cores | 1.7 cores, at most 4.7; 4,798 tasks, 4,899 attempts |

### Repeat it

List the hosts and racks. Servers are numbered in this order, and those that will fail come first.

```
big-1     rack-0   server datanode            # 20 in rack-0, 20 in rack-1, one in rack-2
control-1 rack-1   coordinator
host-1    rack-2   server server datanode     # 180, ten in each rack
control-2 control  coordinator
control-3 control  namenode
control-4 control  zookeeper
```

Write the configuration, copy `site/HOST` to each host, and run `froe-nodes start` there, as in
[Operations](../../docs/operations.md#deploy). These are all the settings that differed from the defaults, apart
from a garbage collection log and `split.replay-threads=24`, which the default of `split.remote-fetch-threads` has replaced.

```sh
for index in $(seq 0 40); do
  for setting in server.memory=12GB log.max-files=40 flush.memory-fraction=0.68 \
      flush.throttle-memory-fraction=0.78; do victims+=(--set "server-$index:$setting"); done
done
bin/froe deploy --hosts hosts.txt --output-dir site --insecure "${victims[@]}" \
  --set log.file-size=224MB --set balancer.enabled=false --set range.auto-split=false \
  --set range.auto-merge=false --set server:server.memory=6GB --set server:split.worker-threads=2 \
  --set server:jvm.options=-XX:+AlwaysPreTouch --set coordinator.memory=4GB \
  --set namenode.memory=4GB --set datanode.memory=1GB --set hdfs.dfs.namenode.handler.count=64
```

Start the checker on one machine, and generator `$I` on each of 25 others. `$E` lists a few servers.

```sh
bin/froe chaos --endpoints $E --ranges 48 --duration 60m --stop-file stop --fault-file faults

bin/froe bench distributed --endpoints $E --generators 25 --generator $I --seed 4711 --table peak \
  --steps capacity,peak --concurrency 600 --warm-up 10s --duration 8s
bin/froe table delete peak --endpoint $E      # once, after all generators have exited
bin/froe bench distributed --endpoints $E --generators 25 --generator $I --seed 815 --table faults \
  --steps backlog,watch --victims 41
```

Each generator owns consecutive ranges of the table, and prints one line of JSON for each result. Add
up their rates, and take the latest of their times. Once they print `watch` lines, note the Unix time,
and send SIGKILL or SIGSTOP to a rack's processes. The generators notice each recovery from their
routes, and print when its ranges were `writable_at` and `healed_at`. Create the file `stop` to have
them verify every acknowledged write. For a smaller cluster, scale `--ranges`, `--rate` and
`--batch-size` down; the two here ran five generators on each VM, with batches of 100 and 125 rows.

## Many processes on one machine (measured)

```
bin/froe bench rack --before 4s --after 1s --skip-flush [--servers 8 --victims 4] [--system hbase]
```

It kills half of the servers and two of six DataNodes under load. Each lost server has 200 ranges and
1.95 million unflushed writes, in about 30 log files of 10 MB. The machines had 32 cores and one disk,
and ran nothing else. The 40 servers ran `24fb5e4`, and the others `af50f9e` with the changes from
`891417f` to `cd4c974`. No finished
run lost a write.

| Servers; lost | Ranges; Froe's lost log | Froe's heal time | HBase 2.6.4, tuned | Ratio (target: 10) |
|---|---|---|---|---|
| 40; 20 (the default) | 8,000; 6.2 GB in 620 files | **10.2, 14.9 s**; 285, 411 CPU s | 343 s; 7,664 CPU s (1) | 34, 23 |
| 16; 8 | 3,200; 2.5 GB in about 240 files | 6.0, 4.9, 7.8 s | no valid result (2) | |
| 8; 4 | 1,600; 1.3 GB in 120 files | 3.1, 2.6, 2.5 s | (2), 33.4, 49.9 s | 12.8, 20 |
| The same runs, by HBase's master (3) | | | 28.9, 31.2, 47.2 s | 9.4, 11.9, 19 |

1. **One run**, between Froe's two. Its master took 324 s. It had HDFS blocks of 4 MB, without which the
   open files of its split reserve more than the disk.
2. The benchmark's probes overloaded HBase's client, which saw the heal minutes late. They are now
   bounded.
3. From its detection of the first death to the end of its last crash procedure, which favors HBase.

The runs of each size alternated. HBase's lost logs were smaller: 1.1 GB in 90 files at 8 servers, and
5.4 GB in 520 files at 40.
At 40 servers all ranges accepted writes after 6.8 and 8.6 s. The 20 surviving JVMs share the cores. In a
profiled heal of 10.8 s they spent
112 CPU seconds on compiling code, against 42 on splitting, fetching and sorting.

## Control plane

These tests run the real coordinator against stub servers. A stub speaks the whole control protocol,
but stores no rows: it does not parse routes, and a split task takes it 100 ms without reading. Each
range has 10 file references. The lost rack has 20 servers with 30 small log files each. The figures
therefore show the cost of coordination, and are no heal times.

### Operations in a rack loss (simulated)

```
mvn -Pquick -pl froe-testing -am test -Dtest=RackLossTest -Dsurefire.failIfNoSpecifiedTests=false
```

The test asserts a bound on each count. `-Pfull -Dfroe.scale.servers=4000` adds the larger cluster,
which was run with `_JAVA_OPTIONS=-Xmx10g`. The rack has 4,000 ranges and 600 split tasks at both sizes.

| | 400 servers, 80,000 ranges (`ba9c8c7`) | 4,000 servers, 800,000 ranges (`d59a8b9`) | Grows with |
|---|---|---|---|
| Catalog records | 4,200 | 4,200 | lost ranges |
| Commits | 4,000 | 4,000 | lost ranges |
| Task reports | 510 | 600 | tasks |
| Polls for outputs | 160 | 160 | dead servers x new owners |
| Task claims | 7,292 | 80,110 | tasks + dead servers x workers |
| Messages to servers | 12,160 | 107,460 | dead servers x servers |
| Bytes to each server | 193 KB | 201 KB | lost ranges |
| File store calls to the NameNode | 2,373 | 2,822 | log files |

Nothing grows with tasks times workers or tasks times ranges. Most claims come after the ranges serve:
each retired log ends every worker's long poll, so that the worker deletes its outputs. Real tasks end
at different times and so cause more polls for outputs, which the coordinator answers in rounds, at
most about 5,000 a second.

ZooKeeper is counted with the real processes below: its writes grow with the dead servers alone, and
its reads stay at their idle rate.

A takeover writes one record, and sends each server one message of 55 KB with its own ranges and no
routes, at both sizes.

### Real coordinators, ZooKeeper and HDFS (measured, on a shared machine)

```
mvn -Pquick,full -pl froe-testing -am test -Dtest=ControlPlaneScaleIT \
  -Dsurefire.failIfNoSpecifiedTests=false    # -Dfroe.scale.ranges=800000 -Dfroe.scale.memory=4GB
grep -h scale: froe-testing/target/surefire-reports/*ScaleIT-output.txt
```

Two coordinators, ZooKeeper, a NameNode and six DataNodes are separate processes; 400 stubs share one
more, each with its own port, connections and ZooKeeper session. The machine had 32 cores and one disk,
and **was shared with other work**, so the times are noisy. Each column is one run. The larger is from
before the standby followed the catalog's log, at a load average above 36, and its cold start had no
open logs and left HDFS and ZooKeeper running.

| | 80,000 ranges, default heap (`6ba39f3`) | 800,000 ranges, 4 GB heap |
|---|---|---|
| Create the table, until all ranges serve | 3.0 s | 14.2 s |
| Flush commits, 10 files each | 16,400/s | 10,300/s |
| Rack crash, until all its ranges serve | 1.9 s | 5.5 s (40,000 ranges) |
| ZooKeeper in that recovery; when idle | 20 writes and 1,750 requests/s; 0 and 1,830 | |
| Coordinator killed, until the standby is active | 1.9 s | 6.4 s |
| Cold start of every process, with 380 open logs, until all ranges serve | 27 s, in one term | 101 s |
| Most ranges on one server after it | 210 | 2,094 |
| Healthy servers fenced | 0 | 0 |

### Limits

- Every server holds the route of every range. A new table or a cold start sends each server all of
  them, so those bytes grow with servers times ranges.
- A DataNode reserves `log.file-size` plus about 260 MB for each replica of an open log file. Each server
  has two such files, so a cluster needs about 2.8 GB of free HDFS space for each server.
- The catalog is in the coordinator's heap. The default `coordinator.memory` of 1 GB held 800,000 file
  references, and 4 GB held 8 million.

## Sizing for 300 TB (extrapolated)

The largest run stored 440 GB. These figures are arithmetic for 400 servers and 1.5 million writes/s.

| Resource | Need |
|---|---|
| Ranges | 80,000 of 3.75 GB, below `range.split-size`; 200 ranges and 750 GB on each server |
| HDFS space | 900 TB of replicas and about 4 TB of logs: 2.3 TB for each server, plus room for compactions and for a lost rack's copies |
| Blocks | 1.2 to 2 million of up to 256 MB, in about 800,000 files. Size `namenode.memory` for them; that was not measured |
| `server.memory` | The default of 12 GB, for a full backlog, which takes 3 hours to build at this rate |
| Processors | Ingest took 0.9 cores for each server, with its DataNode, before any flush, compaction or read. The heal times above are for 2 cores each |
| Coordinators | 8 cores and `coordinator.memory=4GB`, as measured. A snapshot of 800,000 file references is 22 MB |
| Copies after a rack's loss | 45 TB, or 118 GB for each surviving DataNode: 20 minutes at 100 MB/s each |

[Operations](../../docs/operations.md#sizing) has the general rules.
