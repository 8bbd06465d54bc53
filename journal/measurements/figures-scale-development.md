# Control plane and dense servers on development commits

These sections stood in docs/scaling.md on `d48f1c69`.

## Real coordinators, ZooKeeper and HDFS (measured, on a shared machine)

```
mvn -Pfull -pl froe-testing -am test -Dtest=ControlPlaneScaleIT \
  -Dsurefire.failIfNoSpecifiedTests=false    # -Dfroe.scale.ranges=1000000 -Dfroe.scale.files=2 -Dfroe.scale.memory=4GB
grep -h scale: froe-testing/target/surefire-reports/*ScaleIT-output.txt
```

Two coordinators, ZooKeeper, a NameNode and six DataNodes are separate processes; 400 stubs share one
more, each with its own port, connections and ZooKeeper session. Two stubs load the routes. Each column is one run, with keys of 4 bytes. The larger had **three cores of a busy machine for all of these processes**, which were saturated, so its times are upper bounds.

| | 80,000 ranges of ten files; 32 cores; `fd9e2d0e` | A million ranges of two files; 3 cores; `d63f0f0d` | Goal at a million |
|---|---|---|---|
| Create the tables, until all ranges serve; until the routes are loaded | 1.1; 3.2 s | 51; 55 s | |
| Flush commits | 21,700/s | 4,700/s | |
| Rack crash, until all its ranges serve | 0.59 s | 21 s (50,000 ranges) | |
| Bytes to each server in that recovery | 33 KB | 483 KB | |
| ZooKeeper in that recovery; when idle | 20 writes and 1,740 requests/s; 0 and 1,820 | 20 and 1,700; 0 and 1,830 | |
| Coordinator killed, until the standby is active; until all ranges are reported | 0.74; 0.94 s | 12; 21 s | 2 s: **not shown** |
| Cold start of every process, with 380 open logs, until all ranges serve | 11.5 s | Not run | 60 s: **not shown** |
| Healthy servers fenced | 0 | 1, while the stubs wrote their logs | 0 |

On `7cc1128f` and the same three cores, two runs of 400 stubs ended because stubs lost their locks while they started. One run of 100 stubs and a million ranges without files (`-Dfroe.scale.files=0 -Dfroe.scale.spares-stores=true`) took 6.4 s for the takeover, which **misses** the goal. Its cold start, without logs and with HDFS and ZooKeeper running, took 53 s, and left up to 17,188 ranges on a server against a mean of 10,000.

Release 0.1.0 took 6.4 s for a takeover and 101 s for a cold start, with 800,000 ranges on 32 cores. No run has had 2,000 stubs as real processes.

## Dense servers (measured on one range)

`DenseFileBenchmark`, in the tests of `froe-storage`, reads local files through the storage engine and checks each answer. A row has ten values under a key `device#time`, a range has 25 devices, and 5% of the samples are up to an hour late. It counts read calls; the page cache held the files. Each figure is one run, on a busy machine.

| Files | Code | Row: disk reads; CPU µs | Newest sample | Cached row, µs |
|---|---|---|---|---|
| One of 6.08 GB, version 3 | `269fb805`, with its whole cache | 3.0; 5,007 | 3.0; 4,894 | 4,770 |
| The same | `d63f0f0d`, with the cache scaled from 5 TB | 2.0; 58 | 2.0; 54 | 11 |
| 16 of 36 MB, version 4 | `d63f0f0d`, with a cache of 0.7% of the files | 2.0; 66 | 2.0; 71 | 11 |

In a cluster on `7cc1128f`, with nine files, 25 devices and a cache of 1 MB, a row took 2.0 block reads and 160 to 190 µs of server CPU time, in three runs. Rows whose index was cached took one read and 114 to 119 µs. A fully cached read was not measured there, so the goal of twice its CPU time is **not shown**; within the storage engine alone the ratio is 5 to 6. `admin flush` took 44 s for 4,200 ranges on two servers, with three cores for the cluster. Release 6d95c1a5 took 66 s for 3,600 on eight cores.

The goal is two disk reads. `RecoveredReadCostTest` counts two for the first read after a standby's takeover. [The journal](../decisions/dense-servers.md#what-bounds-the-goal-of-two-reads) lists the data that needs more, above all ranges with over about 100 devices.

| Memory of root indexes and row gaps, extrapolated to 5 TB | Own files | With a standby's |
|---|---|---|
| Before, in files of version 3 | 2.9 GB | 5.8 GB |
| Now, in a 6 GB file of version 3, until compactions rewrite it | 845 MB | 1.7 GB |
| Now, in files of 36 MB and version 4 | 631 MB | 1.3 GB |
| The budget of a 12 GB heap | 1.1 GB | 1.0 GB |

The gaps of small files take half of that, so files of 125 MB need about 450 MB. A standby's files beyond the budget cost three more reads once after a recovery.

Idle work still grows a little with the ranges. A simulated cluster of two servers took 21 to 24 ms of CPU time for each second with 200 ranges of three files on each, and 44 to 47 ms with 2,500. On `269fb805` it took 20 to 25 and 152 to 225 ms.

## Work of each server (simulated)

`ClusterGrowthTest` runs real servers with their standbys and witnesses, in racks of 20. No count for one server grows with the cluster.

| Unreleased: for each server, in 5 s | 100 servers | 4,000 servers |
|---|---|---|
| Calls to the coordinator: idle; in a rack's loss | 14; 28 | 14; 21 |
| Calls to the NameNode | 27; 26 | 26; 27 |
| Calls to other servers | 100; 86 | 100; 100 |
| Nodes called | 5; 10 | 5; 5 |
| Timers, tasks, packets and ZooKeeper notifications | 1,249; 1,351 | 1,240; 1,386 |

The run had `-Dfroe.growth.servers=4000 -Dfroe.growth.ranges=2` and four standbys for each server, and took 30 minutes in a 40 GB heap.

## Control plane

These tests run the real coordinator against stub servers. A stub speaks the whole control protocol,
but stores no rows: it does not parse routes, and a split task takes it 100 ms without reading. Each
range has 10 file references, unless noted. The lost rack has 20 servers with 30 small log files each. The figures
therefore show the cost of coordination, and are no heal times.

### Operations in a rack loss (simulated)

```
mvn -pl froe-testing -am test -Dtest=RackLossTest -Dsurefire.failIfNoSpecifiedTests=false
```

The test asserts a bound on each count. For a million ranges, run `RackLossTest#losesRackOfConfiguredCluster` with `-Pfull -Dfroe.scale.servers=400 -Dfroe.scale.server-ranges=2500 -Dfroe.scale.files=0 -Dfroe.scale.cold-start=true` and a heap of 6 GB. Simulated times include timeouts and round trips, and no CPU time.

| Unreleased, one seed | 400 servers, 80,000 ranges | 400 servers, a million | 2,000 servers, a million | Grows with |
|---|---|---|---|---|
| Lost ranges | 4,000 | 50,000 | 10,000 | |
| Until they serve, simulated s | 0.30 | 0.32 | 0.46 | |
| Catalog records | 4,240 | 50,240 | 10,240 | lost ranges |
| Task reports | 490 | 490 | 600 | tasks |
| Task claims | 899 | | | tasks, and the workers of each log |
| Messages to servers | 1,520 | | | servers |
| Bytes to each server | 38 KB | 408 KB | 82 KB | lost ranges |
| Takeover: bytes to each server | 0.6 KB | 7.9 KB | 1.5 KB | its own ranges |
| Cold start: simulated s; bytes to each server, without route pages | | 5.3; 2.2 MB | 7.3; 2.1 MB | |

No count of a rack's loss grows with the other racks' ranges. A takeover writes one record, and sends no routes or files. Its simulated time is the lock's timeout of 4 s, plus 0.2 s. The coordinator sends each [route page](../../docs/internals/coordinator.md#routes) two to three times for all servers, which `RouteRelayTest` counts at 40 servers.

ZooKeeper is counted with the real processes below: its writes grow with the dead servers alone, and
its reads stay at their idle rate.

### Real coordinators, ZooKeeper and HDFS (measured)

```sh
mvn -Pfull -pl froe-testing -am test -Dtest=ControlPlaneScaleIT -Dsurefire.failIfNoSpecifiedTests=false \
  -Dfroe.scale.ranges=1000000 -Dfroe.scale.files=0 -Dfroe.scale.memory=8GB '-Dunit.jvm.options=-Xms24g -Xmx24g'
grep -h scale: froe-testing/target/surefire-reports/*ScaleIT-output.txt
```

Two coordinators, ZooKeeper, a NameNode and six DataNodes are separate processes; 400 stubs share one more, each with its own port, connections and ZooKeeper session. Two stubs load the routes. The million ranges have keys of 4 bytes and **no files**. All ran on one VM with 32 cores and nothing else. The code is `d48f1c69` with the change of `a437135f`.

| 400 stubs, a million ranges | Seconds | Goal |
|---|---|---|
| Create the tables, until all ranges serve | 11.4 to 12.8 | |
| The same, until the routes are loaded | 14.2 to 15.6 | |
| Rack crash, until its 50,000 ranges serve | 2.40, 2.66, 2.26 | |
| Coordinator killed, until the standby answers as active | 1.98, 2.43, 1.86 | |
| The same, until all ranges are reported | **3.01, 3.74, 2.96** | 2: **missed** |
| Cold start of every process with 400 open logs, until all ranges serve | 36, in one run | 60 |
| The same, until the routes are loaded | **67** | 60: **missed** |
| Cold start after the rack crash | Unfinished at 49 to 63, when the three runs were stopped | 60: **missed** |

- The finished cold start had `-Dfroe.scale.rack-size=0`, which omits the rack crash. It left up to 15,627 ranges on a server, against a mean of 2,500.
- In the rack's recovery each server received 401 KB. ZooKeeper had 20 writes, and stayed near its idle 1,830 requests/s.
- The idle coordinator used 0.5 to 0.6 cores.
- No run with 2,000 stubs has started: one process could not open their event loops. That size is only simulated.

[The journal](../decisions/paged-routes.md#takeover-and-cold-start-on-32-cores) has what bounds these times, and [earlier runs](figures-scale-development.md).

## Dense servers (measured on one range)

`DenseFileBenchmark`, in the tests of `froe-storage`, reads local files through the storage engine and checks each answer. A row has ten values under a key `device#time`, a range has 25 devices, and 5% of the samples are up to an hour late. It counts read calls; the page cache held the files. Each figure is one run of `d63f0f0d`, on a busy machine.

| Files | Cache | Row: disk reads; CPU µs | Newest sample | Cached row, µs |
|---|---|---|---|---|
| One of 6.08 GB, version 3 | Scaled from 5 TB | 2.0; 58 | 2.0; 54 | 11 |
| 16 of 36 MB, version 4 | 0.7% of the files | 2.0; 66 | 2.0; 71 | 11 |

- **Two disk reads: met** in this layout. `RecoveredReadCostTest` also counts two for the first read after a standby's takeover. [The journal](../decisions/dense-servers.md#what-bounds-the-goal-of-two-reads) lists the data that needs more, above all ranges with over about 100 devices.
- **Twice the CPU time of a cached read: missed** within the storage engine, at 5 to 6 times. In a cluster on `7cc1128f`, with nine files and a cache of 1 MB, a row took 160 to 190 µs of server CPU time, and 114 to 119 µs with its index cached. A fully cached read was not measured there.
- `admin flush` took 44 s for 4,200 ranges on two servers, with three cores for the cluster.
- Idle work still grows a little with the ranges. A simulated cluster of two servers took 21 to 24 ms of CPU time for each second with 200 ranges of three files on each, and 44 to 47 ms with 2,500.

| Memory of root indexes and row gaps, extrapolated to 5 TB | Own files | With a standby's |
|---|---|---|
| Files of 6 GB and version 3, until compactions rewrite them | 845 MB | 1.7 GB |
| Files of 36 MB and version 4 | 631 MB | 1.3 GB |
| The budget of a 12 GB heap | 1.1 GB | 1.0 GB |

The gaps of small files take half of that, so files of 125 MB need about 450 MB. A standby's files beyond the budget cost three more reads once after a recovery.

## Sustained load (measured)

```sh
FROE_JAVA_OPTIONS='-Xms3g -Xmx3g -Xmn2g' bin/froe bench sustained --servers 3 --datanodes 3 --memory 4GB \
  --set server.pre-touch=true --set log.file-size=80MB --set log.max-files=6
```

For 45 minutes, each server takes 30,000 rows/s of ten values, in requests of 100 rows for each, from 62,500 skewed devices. Of the rows, 5% are up to 3 minutes late and 1% are repeated, and all expire after 12 minutes. Each server also answers 100 reads of a newest sample and 5 scans of 1,000 rows a second. With this log, 200 ranges flush as often as 2,500 do with the default one. The balancer is on.

This is one run of `d48f1c69`. The cluster and the client shared **seven cores of an overloaded VM**, and one disk with other work. Sizes are sums over the three servers.

| Range of the minutes | 1 to 5 | 6 to 15 | 16 to 30 | 31 to 45 | Goal |
|---|---|---|---|---|---|
| Cores for each server with its DataNode | 1.55 to 1.83 | 1.27 to 1.56 | 1.37 to 1.65 | 1.41 to 1.51 | 1: **missed** |
| Write p99, ms | 443 to 11,685 | 55 to 203 | 87 to 825 | 78 to 288 | 50: **missed** |
| Failed writes | 118,200 | 0 | 0 | 0 | |
| Resident memory, MB | 13,706 to 13,882 | 13,885 to 13,926 | 13,931 to 13,967 | 13,967 to 13,978 | No growth |
| Old generation, GB | 1.9 to 4.9 | 3.2 to 4.5 | 3.9 to 4.5 | 3.8 to 4.5 | No growth |
| Data files | 88 to 1,984 | 2,364 to 7,565 | 7,499 to 7,816 | 7,537 to 7,765 | No growth |
| Compaction debt, MB | 0 to 63 | 0 to 8 | 0 to 7 | 0 to 0.4 | No growth |

- Heap, files and debt are level once expiry has caught up. Resident memory still rose by 11 MB in the last 15 minutes.
- The cores were saturated while the JVMs warmed up, and all failed writes are from the first two minutes.
- No answer was wrong, and no node was fenced. The final scan checked 601 million values.
- On 32 cores that ran nothing else, two runs of 132 s with `--max-age 1m` had a write p99 of **10 to 20 ms** in each window of 22 s but the first. A server with its DataNode took 0.83 to 0.87 cores before the first flushes, and 1.6 to 1.8 with them.
- **At 90% of the peak,** 88,200 of 98,000 rows/s on the seven cores, no node was fenced or evicted in 20 minutes. That run had `--max-age 1m`. In its first three minutes 39,000 writes failed, and in the last one 5,700, while a build and a simulation shared the cores.

[The journal](sustained-load.md) has each minute, and where the CPU time goes.

## Sizing for 2 PB (extrapolated)

No run has stored this much. The figures are for 400 servers.

| Resource | Need |
|---|---|
| Ranges | A million of 2 GB; 2,500 ranges, about 40,000 files and 5 TB on each server |
| `server.memory` | 12 GB, of which indexes take up to 1.1 GB, open files 0.5 GB and routes 0.2 GB |
| `coordinator.memory` | 4 GB held a million ranges with 2 million file references. By the 8 million that 4 GB held with 800,000 ranges, 16 million need 8 GB or more |
| Processors | Measured: 0.8 cores for each server, with its DataNode, before flushes. [The sustained load](figures-scale-development.md#sustained-load-measured) has them |
| NameNode | 16 million files, each of one or more blocks; not measured. A backlog of 6 GB fills in about 15 minutes, so a million ranges flush 1,100 files a second. That is **more than the measured rate**, before compactions |
