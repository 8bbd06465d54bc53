# Figures of development commits

These are all one-machine figures up to `d48f1c69`, with their conditions. "Unreleased" is a commit between 0.1.0 and that one. [The last section](#latest-figures-before-4fca32fc) has the latest figure of each load before `4fca32fc`, and [Performance](../../docs/performance.md) the current ones.

These figures are from one machine; [Scaling](../../docs/scaling.md) has those from separate machines. Each table names its release. Figures of release 0.1.0 have not been measured since, and [the journal](figures-0.1.0-one-machine.md) has each of their runs and commits.

Unless a section says otherwise:

- An idle VM with 32 AMD EPYC cores, 128 GB and one disk ran the client, 6 servers and 6 DataNodes. CPU time counts the cluster with HDFS, and not the client.
- A cell is the range of three runs. Froe alternated with [tuned HBase 2.6.4](../../peer-hbase/README.md), and a ratio compares the runs of one round.
- Every run checked all its answers and acknowledged writes.

## Heal time

`bin/froe bench recovery` kills a server that holds 42 million unflushed writes (6.8 GB in 30 files and 200 ranges), under 100,000 writes/s and 5,000 reads/s. The heal ends when every range has returned a row of the backlog and acknowledged a write. It is the first recovery of a fresh cluster. The commits after the first table warmed up their recovery code; [without that](../bugs/warm-up-heap-exhaustion.md), a server's first recovery takes longer. The command sets `log.file-size=224MB`, and turns off the balancer and range splits. `--cold` turns off the standbys, so that the survivors split the whole log, as every recovery of 0.1.0 did.

```sh
bin/froe bench recovery --json > froe.json
bin/froe bench recovery --json --system hbase --victim-memory 24GB --memory 10GB --timeout 180s > hbase.json
bin/froe bench chart froe.json hbase.json > recovery.svg
```

| With `--survivor-writes 2000000 --before 5s --after 2s --skip-flush` | `fd9e2d0e` | `6d95c1a5` | Target |
|---|---|---|---|
| **Heal, s** | **0.65; 0.87; 0.67** | 0.68*; 0.61; 0.66 | 0.5: **missed** |
| Log sealed; ranges reassigned, s | 0.11 to 0.24; 0.34 to 0.44 | 0.12 to 0.14; 0.32 to 0.33 | |
| Healthy ranges: longest gap in writes, ms | 44 to 69 | 45 to 64 | |

The run with an asterisk was stopped before the end of its check, and has no other figure.

The rest of this section compares earlier commits, which ran with `--skip-flush --after 3s`. The targets apply to the first column.

| | Unreleased | Target | `--cold` | Release 0.1.0 | HBase |
|---|---|---|---|---|---|
| **Heal, s** | **0.52 to 0.63** | 0.7 | 3.54 | 3.19 | 36.2 to 41.7 |
| Ranges reassigned, s | 0.31 to 0.35 | 0.4 | 0.35 | 0.64 | |
| All ranges accept new writes, s | 0.44 to 0.57 | 1 | 0.61 | 0.92 | 36.2 to 41.3 |
| CPU s until the heal | 11 to 13 | A tenth of HBase's | 86 | 77 | 825 to 905 |
| Lag of the standbys at the fault, MB | 0.1 to 1.4 | | | | |
| Split by the survivors, MB | 1 to 3 | | 6,900 | 6,900 | |
| Healthy ranges: longest gap in writes, ms | 33 to 69 | 1,000 | 102 | 232 | |
| Healthy ranges: write p99 before the fault; during the recovery, ms | 18 to 95; 32 to 60 | 3 times | 22; 102 | 19; 187 | |
| The same for reads | 4 to 5; 51 to 92 | 3 times: **missed** | 4; 39 | 4; 39 | |
| Recovered ranges: read p99 before the fault; after the heal, ms | 2 to 4; 5 to 13 | 3 times: **missed in one run** | 5; 2 | 3; 4 | |

- The [floor](machine-test.md#the-figures-before-release-6d95c1a5) of a warm heal is about 0.3 s.
- `--cold` and 0.1.0 are one run each on the same VM, with the options of [the next section](#other-backlogs-and-faults). A cold heal should be no slower than 0.1.0: **missed by 11%**.
- HBase alternated with 0.1.0, which took 2.96 to 3.13 s, on another VM whose memory was touched once beforehand. The chart shows those two.

![Throughput and latency of Froe and HBase through a crash](../../docs/images/recovery.svg)

- Over the recovery alone, the healthy ranges' p99 rises far more than 3 times: the recovery fills the machine that also runs HDFS and the client.
- HBase barely sustains this load: its write p99 was 1.3 to 2.3 s before the fault, and its CPU time includes that load. It also writes three replicas of its split output to a disk that sustains about 400 MB/s. Without foreground load it needed 31 to 34 s.
- So that HBase loads and finishes, each batch of its backlog is in one region (5.9 GB of log), each foreground load has at most 64 batches in flight, and the probe has its own connection. Its table is not compressed.

[The journal](../decisions/heal-time.md) has the profile, and what bounds the misses.

### Other backlogs and faults

One run each, unless two are shown, with at most 2 million writes on each survivor (`--survivor-writes`) and about `--before 5s --after 2s --skip-flush`. The last row had only the options shown.

| Heal after a crash, s | Options | Unreleased; target 1.5 | Release 0.1.0 |
|---|---|---|---|
| 94 million 8-byte values, in rows of ten cells | [Below](#small-cells) | 0.55 | |
| The same, in a row each | `--value-bytes 8 --backlog-writes 94000000 --victim-memory 20GB` | Not measured | 5.40 |
| 1 KB values | `--value-bytes 1000 --backlog-writes 6400000 --survivor-writes 1000000 --write-rate 15000` | 0.57* | 2.51 |
| 1 MB values | `--value-bytes 1000000 --backlog-writes 6800 --survivor-writes 300 --write-rate 16 --read-rate 50 --victim-memory 20GB` | 0.83 | 3.20 |
| Incompressible | `--random-percent 100` | 0.73 | 3.71 |
| Half overwrites and deletes | `--backlog-shape mixed` | 0.76* | 4.31 |
| Two ranges | `--ranges 12 --set flush.size=16GB --victim-memory 20GB` | Not measured | 2.80 |
| One range | `--ranges 6 --set flush.size=16GB --victim-memory 20GB` | 0.47* | 7.20 |
| Overwrites of one cell | `--backlog-shape one_cell --set flush.size=16GB --victim-memory 24GB --memory 16GB` | 0.51* | 6.43 |
| Ten times the survivors' memory budgets | `--memory 1360MB --victim-memory 16GB --set split.replay-memory-fraction=0.1 --survivor-writes 700000` | 1.11* | 13.6 |
| A tenth of the backlog | `--backlog-writes 4200000 --survivor-writes 700000` | Not measured | 0.90 |
| With TLS | [Figures of TLS](figures-tls.md) | 0.65* | |

An asterisk marks commit `de84faf2`; the others are of `2fb949f0`. With 1 MB values, the heal's probes now repeat every 4 s instead of every second, so they add less load than in 0.1.0.

| Other faults, release 0.1.0 | Options | Heal, s | Target, s |
|---|---|---|---|
| Silent loss of a server and a DataNode, after a pause that must reassign nothing | `--fault silent --pause 1500ms` | 6.29, 7.02 | 7: **missed once** |
| The coordinator dies in the middle of the split | `--second-fault coordinator` | 3.21 | 6 |
| A worker does; its own ranges count too | `--second-fault worker` | 3.56 | 6 |
| 1; 2; 5 survivors of 4 cores | `--cores-per-server 4 --after 3s --servers N` | 14.66; 5.21; 3.44 | |

The default `flush.size` never lets one range collect a whole backlog.

### Power loss

All hosts lose power under a light telemetry load, and one stays down. Seven hosts in network namespaces shared three cores of a busy machine, with small heaps and without the optimizing compiler, so the start of the processes takes most of the time. One run each.

| JournalNodes; absent host | Commit | From power-on until all ranges accept writes, s; target 60 | At 269fb805 |
|---|---|---|---|
| 3; one of four workers | 45cf68d5 | 46 | Not in 120 |
| 5; a worker with a JournalNode | 4912e805 | 54 | Not measured |
| 3; a control host | Before 45cf68d5 | 36 from the start of `admin declare-lost` | Not in 60 |

In the second run, `admin declare-lost` took 12.5 s, and all ranges served reads 4.5 s later. These commits lack 8 s of the [present wait before early writes](../../docs/internals/log.md#a-fence-without-a-seal).

### Racks

`bin/froe bench rack` fails the servers and DataNodes of one of three racks; by default 20 of 60 servers. `--fault cut_off` drops all packets of their hosts instead of killing them, and `--with-control` puts the active coordinator, the active NameNode and ZooKeeper's leader there. `bin/froe bench split` kills half of the servers of each rack, and so many standbys. `--release DIR` runs another release's daemons, and `--google-client` sends the load through the Bigtable API.

With the defaults and `--before 6s --after 1s --skip-flush`, on `fd9e2d0e`, 20 servers with 3.2 GB in about 400 log files crash. The 60 servers then share 32 cores, and each recovery takes 215 to 246 CPU s, or nearly all of them.

| s after the crash | Three runs | Target |
|---|---|---|
| Logs sealed | 2.3; 3.2; 2.8 | |
| **Heal** | **7.7; 7.9; 8.8** | 5: **missed** |
| Healthy ranges: longest gap in writes | 0.9; 0.6; 1.1 | 1: **missed in one run** |
| Their slowest request | 3.3; 1.8; 4.2 | |

The next figures are **single runs of all processes and the client on five cores of a busy host**, which the load alone kept half busy and each recovery saturated. Each lost server had 1 million unflushed writes in 26 files. No run lost a write. They do not show the times on separate machines, or with a full backlog.

```sh
bin/froe bench rack --servers 6 --memory 900MB --ranges 300 --devices 300000 --backlog-writes 1000000 \
  --survivor-writes 100000 --write-rate 5000 --read-rate 300 --before 12s --after 2s --skip-flush \
  --set log.file-size=6MB --set log.max-files=40 --set jvm.options=-XX:TieredStopAtLevel=1 \
  --set datanode.memory=384MB --set namenode.memory=512MB --set coordinator.memory=512MB
```

| Heal; slowest healthy request, s | Command | 6d95c1a5 | bf901254 | Target on separate machines |
|---|---|---|---|---|
| A silent rack with the control roles | `rack --fault cut_off --with-control` | 5.3; 1.8 | 4.3; 0.44 | 3; 0.3 |
| A rack crashes | `rack` | 2.0; 0.66 | 3.0; 0.23 | 1 |
| A host goes silent | `recovery --fault cut_off` | 3.1; 0.23 | 2.8; 0.19 | 1.5 |
| A server crashes | `recovery` | 0.95; 0.21 | 1.1; 0.37 | 0.5 |
| 4 of 8 servers with 111 files: all ranges accept writes; heal | `split`, with 500,000 writes on each | 2.1; 3.8 | 2.4; 4.9 | 2 |

With the fixes that those runs prompted, the rack's crash took 1.6 s and 0.35 s in one run of 452b3558. The silent rack took 4.8 s and 0.67 s with `--google-client` ([set-up](../../docs/performance.md#set-up-of-googles-java-client)). The other rows were not repeated. [The journal](../decisions/rack-failover.md) has the timelines, and what bounds the misses.

## Writes

[The journal](figures-writes-on-hdfs-logs.md) has the peak rates of earlier releases on 32 cores.

### Small requests

`bin/froe bench production` gives each server what it gets in a cluster of 400: 3,750 writes a second, in requests of two or three rows.

```sh
# The peer: --system hbase --set hbase.client.ipc.pool.size=4
bin/froe bench write --memory 8GB --batch-size 15 --rate 22500 --warm-up 40s --duration 10s \
  --then '--batch-size 1 --concurrency 1 --warm-up 4s --duration 5s'
bin/froe bench write --set log.max-files=5 --concurrency 192 --warm-up 10s --duration 30s
```

A cell has three alternating runs. An asterisk marks a run in which the VM's host withheld over 10% of its CPU time.

| | `9cf0f3bd` | `6d95c1a5` | HBase | Target |
|---|---|---|---|---|
| CPU s per million writes | 160; 208*; 193* | 269; 251; 192* | 324; 297; 323* | A third of HBase's: **missed** |
| Batch p50, ms | 4.5; 5.4*; 5.5* | 9.0; 9.0; 41* | 39; 22; 129* | 4: **missed** |
| Batch p99, ms | 7.9; 25*; 13* | 50; 23; 85* | 76; 39; 268* | 8: **missed in two runs** |
| One write at a time: p50, ms | 1.14; 1.51*; 1.47* | 2.34; 2.54; 9.1* | 2.21; 1.91; 4.5* | 0.8: **missed**. A log sync took 0.8 to 1.1 |
| Batches of 1,000, with flushes: million writes/s | 1.15; 0.86*; 1.03* | 1.15; 1.13; 1.01* | | No lower: **missed in one run** |
| Their CPU s per million | 16.0; 16.5*; 15.0* | 17.7; 13.8; 15.5* | | 8: **missed** |

A lower `log.busy-sync-interval` trades CPU time for latency. [The journal](../decisions/small-requests.md) has the profile and the bounds.

### Large values

In this and the next section, client and cluster shared **four Xeon cores of a busy host**. A cell has two alternating rounds, of a development build just before 4eb16d82 and of b8ddd782.

```sh
# The peer, in place of --google-client: the options above, and --set froe.bench.compression=ZSTD
bin/froe bench write --servers 3 --datanodes 4 --memory 2GB --ranges 60 --devices 300000 --value-bytes 8 \
  --max-value-bytes 1048576 --batch-size 100 --rate 2500 --warm-up 38s --duration 2s --google-client \
  --then '--batch-size 100 --concurrency 24 --warm-up 3s --duration 6s --google-client'
```

| 8 bytes to 1 MB | Froe | 6d95c1a5 | HBase | Ratio to HBase |
|---|---|---|---|---|
| Writes/s | 15,853; 19,349 | 16,245; 17,336 | 10,835; 15,687 | 1.5; 1.2 |
| CPU s per million | 217; 171 | 217; 199 | 266; 188 | 1.2; 1.1. Target 1.5: **missed** |

Both Froe builds had `server.pre-touch=true`, and 6d95c1a5 [the JVM option that keeps epoll](../decisions/mixed-sizes.md#values-of-8-bytes-to-1-mb).

### Busy rows

`bin/froe bench busy-rows` writes to 50 rollup rows, to one counter row, and to skewed day rows, each alone and beside a client with a round trip of 40 ms. These figures are from [its predecessor](../decisions/busy-rows.md#results), with 16 calls in flight for 4 s. The target is a ratio of 1.5; **misses are bold**.

| 1,000 rows/s | Froe | 6caa28a3 | Ratio |
|---|---|---|---|
| 50 rollup rows | 121; 126 | 75; 111 | 1.62; **1.14** |
| The same beside the distant client | 132; 149 | 74; 102 | 1.78; **1.46** |
| One counter | 16.0; 18.6 | 4.3; 6.0 | 3.8; 3.1 |
| The same beside the distant client | 8.5; 15.9 | 4.3; 9.4 | 2.0; 1.7 |
| Day rows | 46; 53 | 20; 52 | 2.3; **1.03** |
| The same beside the distant client | 52; 94 | 39; 63 | **1.35**; **1.48** |

### Cost of a change stream

Commit `fb8be8b4`, without a reader. The whole cluster and its client shared three cores of a busy VM, and runs with and without `--change-stream` alternated.

```sh
# On one warm cluster: 2 servers of 2 GB, 3 DataNodes, log.file-size=16MB, log.max-files=4.
bin/froe bench write --endpoints ... --servers 2 --ranges 16 --skew zipf --rate 70000 \
  --warm-up 12s --duration 31s
bin/froe bench recovery --servers 3 --datanodes 3 --ranges 60 --memory 2GB \
  --backlog-writes 2000000 --survivor-writes 100000 --backlog-concurrency 16 \
  --write-rate 10000 --read-rate 500 --before 5s --after 3s --set log.file-size=24MB
```

| | Without | With | Target |
|---|---|---|---|
| CPU of all nodes for each write, less the JIT compilers, µs | About 16.3, 15.7 | 18.4, 22.4* | 25% more: 15%, and **40%** in the disturbed run |
| Heal, s | 2.59 | 3.17*, 3.02 | No longer: **not shown**. Changes are now recovered 0.75 s later, which is not measured |
| From a range's opening until its changes are fetched, s | | 25*, 19 | |

The first flush waits for that fetch. A reader that was caught up no longer does. An asterisk marks a run beside a build on the same cores. Three earlier write runs count as the warm-up.

### Overload

One run each, the last three on a machine that other jobs shared.

| Release 0.1.0 | Command | Result |
|---|---|---|
| A crash at 72% of the sustained rate | `bench recovery --write-rate 1000000 --backlog-writes 30000000 --skip-flush --after 5s` | Healed in 3.11 s. The healthy ranges' write p99 rose from 1.6 to 2.7 s |
| 2 million writes/s offered for 12 s to servers that sustain 704,000 | `bench write` with `--servers 2 --datanodes 3 --memory 3GB --set log.max-files=2` | 681,000/s acknowledged |
| Three times 112,000 writes/s of 1 KB, on heaps of 256 MB | `OverloadIT` | 115,000/s acknowledged |
| Three times 88,600, through the Bigtable API | `OverloadIT` | 110,000/s acknowledged |

`OverloadIT` (`mvn -Pfull verify`) requires that every refusal is a retryable `UNAVAILABLE`, that no refused row is stored and no acknowledged one is missing, and that no server exits or loses its lock.

## Rollups

`bin/froe bench rollup --servers 2 --datanodes 3 --ranges 1 --memory 2GB` writes 20,000 samples a second, of ten doubles each, to 667 skewed devices. It writes in turn to a plain table, to one with a change stream, and to one with a rollup of 20 s, so that a summary has 360 samples on average. The cluster and its client shared three cores of a busy VM. All totals equalled those of SQL on the samples.

| | Commit, runs | Measured | Goal |
|---|---|---|---|
| From an interval's end until its summaries are current | `1cb84b75`, four rounds of one run | 4.6 to 5.1 s | 10 s |
| From a late sample until then | The same run | 2.9 to 3.0 s | 10 s |
| CPU of all nodes for each write, with the pause: plain; stream; rollup | The same rounds | Means of 44.0; 44.3; 46.1 µs. The rounds had +3%, +7%, **+42%** and −26%, so the noise exceeds the goal | 15% more: **not shown** |
| A year of one metric of one device, hourly: one family; all six. Medians | `27600e1a`, two runs | 4.1 and 4.9 ms; **19.9 and 22.1 ms** | 10 ms |
| Backfill, with one sample in each summary | The same | 28,000 and 32,000 summaries/s | |

The delay after an interval grows with the samples in it, because they are read when it ends. The [journal](../decisions/rollups.md#bounds) has the bounds. A load with many late samples is not measured.

## Telemetry

`bin/froe bench telemetry` writes samples of ten 8-byte metrics. It loads and compacts a day of 1,000 devices in two schemas. Then 100,000 skewed devices write to a table with a max-age, first at the full rate and then at 60% of it, with dashboard queries beside the last part. HBase has FAST_DIFF and Zstandard.

One run of each system, in turn on **one 8-core VM** with 32 GB that also ran the client. The ingest counts for 20 minutes from the first expiry, with a max-age of 4 minutes. Both flush at 32 MB, so that compactions run.

```sh
export FROE_JAVA_OPTIONS='-Xms5g -Xmn3500m'
common=(--servers 3 --datanodes 3 --memory 4GB --ranges 12 --query-duration 15s --threads 3)
bin/froe bench telemetry "${common[@]}" --set flush.size=32MB
bin/froe bench telemetry "${common[@]}" --system hbase --set hbase.hregion.memstore.flush.size=33554432 \
  --set hbase.regionserver.maxlogs=8 \
  --set hbase.regionserver.region.split.policy=org.apache.hadoop.hbase.regionserver.ConstantSizeRegionSplitPolicy
```

| Unreleased | Froe | HBase | Ratio | Target |
|---|---|---|---|---|
| **Bytes for each value, a row for each sample** | **1.05** | 5.83 | 5.6 | 3 |
| The same, a row for each day | 2.15 | 7.39 | 3.4 | 3 |
| Ingest, million values/s | 3.20 | 0.86 | 3.7 | 4: **missed** |
| CPU s per million values | 1.92 | 8.31 | 4.3 | 5: **missed** |
| Bytes written for each flushed byte | 1.93 | | | 2.2 |
| Peak file bytes for each live byte | 1.12 | | | 1.2 |
| Write p99 at 60% in each of five windows of 9 s, ms | 52 to 120 | 137 to 226 | | 100: **missed in one** |
| The same in 11 windows beside the queries | 68 to 349 | 265 to 574 | | 100: **missed in ten** |

- The peak is that of the files that ranges refer to, sampled every 2 s. Live bytes are the flushed, unexpired values at their size after a final full compaction.

### Dashboard reads

Both systems ingest 200,000 values/s meanwhile. This is **one run** of each, with the client on **four cores of a busy host**. Froe is `de8d19f0`.

```sh
# The peer has the options above.
bin/froe bench telemetry --servers 2 --datanodes 3 --memory 3GB --ranges 8 --max-age 15s --duration 15s \
  --query-duration 5s --history-devices 400 --threads 2 --rate 200000 --set flush.size=32MB
```

| Queries/s | Froe | HBase | Ratio; target 3, **misses are bold** |
|---|---|---|---|
| Expiring table: latest sample | 21,372 | 2,454 | 8.7 |
| A row for each sample: latest | 40,530 | 4,452 | 9.1 |
| Last hour | 7,245 | 2,866 | **2.5** |
| Last hour of 500 devices | 21 | 10 | **2.1** |
| A row for each day: latest | 14,321 | 1,979 | 7.2 |
| Last hour | 7,780 | 1,432 | 5.4 |
| Last hour of 500 devices | 33 | 5 | 6.6 |

### Requests beside bulk work

The same build and cores. A cell is the range of the last three of four rounds in one cluster. The target, at most twice the p99 beside nothing, is **missed** for reads, and for writes in seven of nine cases.

```sh
bin/froe bench interference --servers 1 --datanodes 3 --memory 6GB --ranges 8 --history-devices 400 \
  --duration 6s --rounds 4 --set server.pre-touch=true
```

| Beside | Its million values/s | Write p99, ms | Read p99, ms |
|---|---|---|---|
| Nothing | | 3.6 to 5.3 | 0.7 to 0.8 |
| Fleet queries | 53 | 9.6 to 23 | 5.2 to 16 |
| Scans | 9 to 10 | 8.0 to 21 | 4.6 to 5.7 |
| A backfill | 2.0 to 2.3 | 11 to 14 | 4.0 to 6.7 |

### Small cells

`--cells 10 --value-bytes 80` gives the write, read, scan, balance, recovery and distributed benchmarks rows of ten 8-byte cells. `bench ycsb` takes `--field-bytes 8`, and `bench log` takes `--record-bytes 320`.

```sh
bin/froe bench recovery --cells 10 --value-bytes 80 --backlog-writes 9400000 --survivor-writes 500000 \
  --write-rate 10000 --victim-memory 24GB --skip-flush --before 5s --after 2s
```

That command heals 94 million unflushed values (3.2 GB) in 0.55 s, in one run.

### Space of other data

Bytes for each number in one file, with a row for each sample: [series blocks](../../docs/internals/formats/series.md), and in parentheses the format of 0.1.0. `SeriesBenchmark`, in the test classes of `froe-storage`, measures this for any CSV file. The values are real; keys and timestamps are generated.

| Unreleased | Doubles | Floats | Decimal text | Doubles packed in one cell | JSON in one cell |
|---|---|---|---|---|---|
| Generated gauges and counters | 1.13 (8.18) | 1.12 (7.13) | 1.17 (7.84) | 0.69 (3.38) | 0.86 (3.73) |
| [Office sensors](https://github.com/LuisM78/Occupancy-detection-data) | 2.16 (8.26) | 1.79 (7.71) | 2.76 (9.76) | 1.67 (4.09) | 2.28 (5.33) |
| [SKAB test bed](https://github.com/waico/SKAB) | 2.44 (12.30) | 2.43 (9.36) | 2.50 (11.56) | 1.93 (7.58) | 2.15 (6.76) |
| [House energy](https://github.com/LuisM78/Appliances-energy-prediction-data) | 3.17 (9.81) | 2.06 (7.62) | 3.90 (10.63) | 3.39 (3.67) | 3.48 (4.98) |
| [Transformers](https://github.com/zhouhaoyi/ETDataset) | 4.42 (11.07) | 2.35 (9.34) | 5.69 (18.21) | 3.31 (5.59) | 5.18 (11.50) |

Random values keep the blocks of 0.1.0. A row for each day repeats the timestamps and sequences in each column, so it grows as the order of the devices' writes varies.

### CPU of series blocks

`SeriesBenchmark` on a 4-core VM, with the server's JVM options: the time to scan an uncached file, over that of a file without series blocks. Each cell is the range of two runs.

| Unreleased | Doubles or floats | Decimal text | Ten doubles in one cell | JSON of ten numbers |
|---|---|---|---|---|
| A row for each sample | 1.0 to 1.2 | 1.2 to 1.5 | 1.1 to 1.6 | 2.1 to 2.3 |
| A row for each day | 1.1 to 1.2 | 1.7 | 1.0 | 2.2 |
| A column for each sample | 2.3 to 2.7 | 2.5 to 2.8 | 1.5 to 1.6 | 2.2 to 2.3 |

That adds 0 to 150 ns to a small cell, and about 200 ns to a JSON cell. The next table has whole requests for rows of one 8-byte cell, as the rate over that of 0.1.0, alternating on an 8-core VM. The target is 0.9; **misses are bold**.

```sh
bin/froe bench scan --servers 3 --datanodes 3 --memory 3GB --ranges 30 --devices 50000 --samples 100 \
  --value-bytes 8 --random-percent 100 --cache-ratio 10 --unflushed-percent 0 --flushes 1 --with-reads \
  --skew uniform --concurrency 96 --warm-up 18s --duration 6s --full-scans 8 --set jvm.options=-XX:+AlwaysPreTouch
```

| Unreleased, 10 times the cache | Single row | 100 rows | Full scan |
|---|---|---|---|
| Random values, two rounds; no series blocks | **0.82** / **0.87** | **0.88** / **0.88** | 1.04 / **0.89** |
| `--random-percent 25`, one round | 1.11 | **0.88** | **0.84** |
| The usual 100-byte values on 32 cores, two rounds | 1.19 / 0.94 | 1.10 / 0.91 | 1.02 / 1.03 |

The last row is from `bench scan --memory 4GB --ranges 240 --samples 100 --cache-ratio 10 --with-reads --skew uniform --warm-up 12s --duration 3s --full-scans 32`.

## SQL queries

`bin/froe bench query` loads a day of ten metrics, runs 13 kinds of [query](../../docs/sql.md) from TSBS's two sets one at a time, and checks the numbers of every answer. Froe's samples are 5% late and 1% repeated, with three hours unflushed. The peers get each sample once and on time, and have no result cache.

The client and the system shared **four Xeon cores of a busy host**. Froe is `3f59df50`, with one server. Each figure is from **one run**, and the systems did not alternate, so differences below 30% mean little.

```sh
bin/froe bench query --states ingest --query-duration 1500ms --targets day,sample,victoriametrics,questdb \
  --victoriametrics PROGRAM --questdb-jar JAR
```

| 504 million values, beside 100,000 values/s; p50 ms | Day rows | Sample rows | VictoriaMetrics 1.79.5 | QuestDB 9.3.4 |
|---|---|---|---|---|
| One device's hour | 1.4 | | 1.1 | 1.4 |
| One device's day in buckets (p99) | 2.0 (3.7) | 3.0 (7.1) | 1.3 (4.9) | 3.3 (12) |
| 8 devices, 5 metrics | 3.5 | | 4.0 | 11 |
| Hourly mean of the fleet | 784 | 2,973 | 649 | 660 |
| Hourly mean of each site | 732 | | 687 | 1,129 |
| Filtered product of two metrics, by site | 788 | 1,538 | 2,218 | 94 |
| Five hourly means of each device | 3,097 | | 3,309 | 4,467 |
| Top 10 devices | 716 | 3,080 | 493 | 416 |
| Samples above a threshold | 591 | 2,566 | 840 | 145 |
| 10-minute means above a threshold | 1,085 | | 347 | 873 |
| The last 5 minutes | 100 | 768 | 122 | 7.6 |
| The latest value of each device | 208 | 1,446 | 531 | 19 |
| Low batteries in the last 15 minutes | 136 | 890 | 200 | 6.9 |

Empty cells were not measured. The target for fleet queries, half of VictoriaMetrics' time, is met by two of ten with day rows, and by none with sample rows. [The journal](../decisions/query-speed.md) has the bounds.

| 43 million values (`--devices 3000 --ranges 8`); p50 ms | Hourly mean of the fleet | Latest of each device |
|---|---|---|
| Day rows, as loaded; compacted | 85; 46 | 25; 18 |
| Sample rows, as loaded; compacted | 204; 115 | 65; 33 |
| Day rows as loaded, through ReadRows on `6d95c1a5` (`--read-rows --launcher`) | 618 | 82 |

## Collected metrics

`bin/froe bench metrics` writes an hour of 50,000 series, with 5% of the reports late and 1% repeated, and reads devices back by a label. A `tsbs` device has 100 series, and a `node` device those of a Prometheus node exporter. The peer is three instances of VictoriaMetrics 1.79.5, each of which gets every sample and acknowledges it without an fsync.

```sh
options=(--series 50000 --reads 40 --connections 8)
bin/froe bench metrics "${options[@]}" --servers 3 --datanodes 4 --memory 6GB --ranges 24 --rounds 2 --froe-client
bin/froe bench metrics "${options[@]}" --workloads tsbs --protocols line --peer-endpoints A,B,C --peer-pids X,Y,Z
```

Froe is `38711dd4`, and its figures are those of the second round, in which the JIT compilers have finished. The asterisks mark the first round, because the runs were stopped before the second had reached those cases.

| | `tsbs`, line protocol | `tsbs`, remote write | `node`, line protocol | `node`, remote write | Target |
|---|---|---|---|---|---|
| CPU µs for each value | 4.3 to 4.4 | 4.9 to 5.2 | 3.7 to 5.0 | 4.8 to 4.9* | |
| The same values through `froe-client` | 2.3 to 2.4 | 2.3 to 2.4 | 2.2 to 2.3* | 2.2 to 2.3* | 1.5 times: **missed** |
| VictoriaMetrics | 5.2 to 5.7 | 9.0 to 9.2 | 5.3 to 5.6 | 5.5 to 6.5 | Half: **missed** |
| Bytes for each compacted value, with the index | 0.43 | 0.43 | 0.50 | 0.50 | |
| VictoriaMetrics | 1.02 to 2.66 | 1.15 to 1.17 | 0.86 to 0.89 | 0.88 | Fewer |
| A device's last hour: p99 of 40 reads, ms | 9 to 13 | 10 to 12 | 101 to 135 | 106 to 129* | |
| VictoriaMetrics | 7 to 17 | 9 to 14 | 37 to 49 | 39 to 47 | |

Among 10 million series (`--series 20000 --idle-series 10000000 --reads 1000`), a `tsbs` device's last hour had a p50 of 8 ms and a p99 of 22 ms, against a target of 20. That is one run of `53eb3d9f`, on three busy cores.

## Change streams

`bin/froe bench changes --servers 3 --datanodes 3 --memory 2GB --ranges 24 --skew zipf --warm-up 12s --duration 8s` writes at half of its measured peak, while one `froe-client` reader follows all ranges and checks each change. These figures are from one run with the reader of `040e1083`. All processes shared three cores of an overloaded VM with a compiler, so the rates show no capacity, and the delay at an idle machine's peak is not measured.

| Measure | Result |
|---|---|
| Acknowledgment to reader at 9,600 writes/s: p50, p99, maximum | 8 ms, 25 ms, 42 ms |
| Catch-up from files | 126,000 changes/s, or 6.6 times that run's peak of writes |

## Replication

At 200,000 writes/s with a round trip of 80 ms, on `fa080f6e`:

```sh
# The baseline: --no-replica
bin/froe bench replication --servers 3 --datanodes 4 --memory 8GB --ranges 120 --rate 200000 \
  --warm-up 12s --duration 15s --steady-only
```

| Three alternating runs | With a replica | Without | Target |
|---|---|---|---|
| Lag p99, s | 0.27; 0.26; 0.26 | | 1 |
| The primary's CPU s per million writes | 23.8; 21.4; 21.4 | 21.6; 16.5; 16.4 | 25% more: **30% in two runs** |

Faults and the peer were measured at a tenth of that rate:

```sh
bin/froe bench replication --servers 3 --datanodes 3 --ranges 24 --rate 20000 --warm-up 10s --duration 20s \
  --outage 60s --set jvm.options=-XX:TieredStopAtLevel=1
# The baseline: --no-replica. The peer: --system hbase, with that option in JAVA_TOOL_OPTIONS.
```

Each figure is one run on `2c9d158b`, except that a second one after "and" is from `e4905fe9`. All had a round trip of 80 ms. **Both sites and the client shared three cores of an overloaded VM**, so every JVM of the stores had only the C1 compiler, and the load is not half of a measured peak. The lag is the time from an acknowledgment until a read at the replica returns the row. Both sites had every write.

| | Froe | Without a replica | HBase | Target |
|---|---|---|---|---|
| Lag, p50; p99 | 0.16 and 0.15 s; 0.26 and 0.25 s | | 5.0 s; 8.4 s | p99 of 1 s, and half of HBase's |
| CPU s per million writes: primary; replica | 40.8; 43.3 | 39.0 | 59.9; 67.1 | 25% added; **half of HBase's** |
| Bytes on the link for a value of 100 | 69 | | 160 | |
| Lag, p99, through a server's crash at the primary; at the replica | 1.5 and 1.3 s; **6.3** and 0.6 s | | | 5 s |
| Longest write through the crash at the primary | **1.2 and 1.1 s** | 0.5 s | | No more |
| Catch-up after 60 s without the link | 6.6 and 10.6 times the write rate | | | 3 times, after 5 minutes |
| Pause of writes in a planned switch | 0.8 and 0.5 s | | | 2 s |
| Forced switch | 0.3 and 0.2 s | | | 10 s |

The 6.3 s overlapped the moves after a restart at the primary. HBase's replication had its defaults, which do not keep a row's order. The journal has [runs with the default compilers](../decisions/replication.md#figures), in which the primary's CPU rose by 12% to 31%, and [what disturbed these](../decisions/replica-verification-across-sites.md#the-benchmarks-link).

## Splits, moves and skew

`bin/froe bench balance --memory 4GB` writes 300,000 rows/s, half of them from 1% of the devices, which all start on one server. It then moves and splits ranges, restarts a server, and compares an unsplit table with a pre-split one in a closed loop.

| Release 0.1.0 | Froe | Target |
|---|---|---|
| Busiest server over the mean load, at first | 2.4 to 3.7 | |
| The same at the end; it fell under 1.5 after 7 s | 1.04 to 1.08 | 1.5 |
| Longest write to a range in 10 moves, ms | 94 to 152 | 200 |
| The same in 10 splits | 125 to 139 | 200 |
| A restarted server has 80% of the mean load, s | 12 to 13 | |
| An unsplit table reaches 80% of the pre-split rate, s | 11 to 24 | 60 |

On a VM whose host withheld a third of its CPU time, a move paused a range for up to 216 ms, and a split for 446 ms.

## Reads, scans and YCSB

```sh
# Each with --memory 8GB --ranges 240, and --system hbase for the peer.
bin/froe bench scan --with-reads --samples 100 --warm-up 8s --duration 3s     # cached: 10 million rows
bin/froe bench read --cache-ratio 10 --samples 3 --warm-up 8s --duration 3s   # 9 million rows
bin/froe bench ycsb --records 400000 --warm-up 4s --duration 3s               # 512 threads
```

The target is a ratio of 2; **misses are bold**.

| Release 0.1.0 | Froe, 1,000/s | HBase, 1,000/s | Ratio in each round | Froe's p99, ms | HBase's p99, ms |
|---|---|---|---|---|---|
| Single row, cached, uniform | 383 to 459 | 62 to 106 | 4.8 / 7.2 / 3.6 | 3 to 10 | 24 to 30 |
| Single row, cached, Zipf | 319 to 455 | 83 to 140 | 3.2 / 3.8 / 3.1 | 9 to 11 | 14 to 23 |
| Single row, 10 times the cache, uniform | 100 to 131 | 31 to 58 | 3.2 / 3.5 / 2.2 | 16 to 21 | 48 to 86 |
| Single row, 10 times the cache, Zipf | 171 to 309 | 58 to 68 | 2.5 / 3.3 / 5.3 | 8 to 15 | 35 to 40 |
| Last 100 samples of a device, uniform | 78 to 100 | 41 to 79 | **1.6** / **1.9** / **1.3** | 22 to 26 | 20 to 40 |
| Last 100 samples of a device, Zipf | 117 to 159 | 61 to 94 | **1.8** / 2.0 / **1.7** | 13 to 20 | 16 to 36 |
| Full scan, 32 at once, rows | 22,244 to 23,481 | 9,112 to 10,051 | 2.3 / 2.4 / 2.3 | 91 to 96 | 190 to 228 |
| Full scan, one at a time, rows | 1,423 to 2,045 | 491 to 555 | 3.0 / 2.6 / 3.7 | 24 to 36 | 83 to 106 |
| YCSB load | 37 to 51 | 23 to 24 | **1.6** / **1.7** / 2.2 | 37 to 71 | 110 to 121 |
| YCSB A: half updates | 107 to 117 | 25 to 39 | 4.4 / 4.1 / 3.0 | 16 to 18 | 72 to 209 |
| YCSB B: 5% updates | 134 to 176 | 62 to 68 | 2.1 / 2.4 / 2.8 | 17 to 22 | 38 to 44 |
| YCSB C: reads | 119 to 195 | 93 to 96 | **1.2** / **1.9** / 2.0 | 13 to 20 | 33 to 38 |
| YCSB D: read latest | 103 to 219 | 65 to 78 | **1.3** / 2.8 / 3.4 | 17 to 34 | 38 to 50 |
| YCSB E: short scans | 42 to 58 | 21 to 24 | **1.8** / 2.4 / 2.7 | 30 to 52 | 88 to 114 |
| YCSB F: read, then write | 39 to 82 | 34 to 38 | **1.0** / 2.1 / 2.3 | 27 to 46 | 68 to 73 |

- The windows are short and noisy, and both systems were still touching their heaps for the first time. With touched memory both were faster, and [most ratios were lower](../decisions/read-path.md#touched-and-untouched-memory).
- Reads and short scans have 384 requests in flight. The full scan reads the table as 256 intervals. HBase had four connections to each server, and short-circuit reads.
- The data that exceeds the block cache fits the page cache, and every replica is on the same machine. A miss that must go through a DataNode costs [about 8 times the CPU](../decisions/read-path.md).
- The YCSB binding verifies a checksum of the key and field in each value. That does not detect a stale value; the [history checker](../../docs/testing.md) does.

### Reads compared with 0.1.0

Cached reads were 6 to 10% slower, in one run each of `bin/froe bench scan --with-reads --samples 100 --memory 8GB --ranges 240 --warm-up 5s --duration 3s`.

| 1,000/s | Unreleased | Release 0.1.0 |
|---|---|---|
| Single row, uniform; Zipf | 462; 479 | 510; 512 |
| Last 100 samples of a device, uniform; Zipf | 130; 134 | 145; 146 |
| Full scan, 32 at once; one at a time, rows | 18,741; 1,377 | 20,264; 1,539 |

### Reads through Google's Java client

One run on a VM with touched memory, where `froe-client` read 525,000 rows/s, with `--google-client` ([set-up](../../docs/performance.md#set-up-of-googles-java-client)): ten connections to one server, which forwards five of six requests. The target is half of `froe-client`'s rate. Small requests miss it, because Google's client alone takes more CPU than `froe-client` and the cluster together.

| Release 0.1.0 | per second | of `froe-client` | CPU µs, cluster / client |
|---|---|---|---|
| single row, cached, uniform | 93,600 | 0.18 | 106 / 180 |
| last 100 samples of a device, uniform | 52,600 | 0.37 | 218 / 292 |
| full scan, 32 at once, rows | 10,600,000 | 0.57 | 1.1 / 1.3 |
| full scan, one at a time, rows | 960,000 | 0.57 | 1.8 / 0.9 |

### Reads beside a large row or slow scans

One run on that VM: `bin/froe bench read --memory 8GB --ranges 240 --devices 200000 --samples 2 --skew uniform --rate 20000 --large-row-mb 100 --slow-scans 120 --warm-up 9s --duration 5s`.

| Release 0.1.0, beside | p50 / p99 of 20,000 small reads/s, ms |
|---|---|
| nothing | 0.35 / 2.1 |
| 120 table scans, each accepting ten responses a second | 0.36 / 2.0 |
| four readers of a 100 MB row, at 1.3 GB/s together | 0.40 / 4.6 |

## Cost of the fixes since 6caa28a3

One 32-core VM ran both commits alternately, three times each. No run lost a write.

```sh
bin/froe bench recovery --skip-flush --after 3s --json
bin/froe bench write --duration 30s
```

| | `6caa28a3` | `06e1ee8e` |
|---|---|---|
| Heal time, s | 0.61, 0.53, 0.58 | 1.46, 0.75, 0.82 |
| Million writes/s | 1.54, 1.37, 1.53 | 1.32, 1.42, 1.30 |
| Write p99, ms | 111, 209, 149 | 182, 111, 236 |
| CPU seconds for a million writes | 9.2, 8.6, 8.9 | 9.9, 10.6, 9.7 |

The median heal takes 0.2 s longer. The median write rate is 14% lower, but the runs overlap.

## Long outages

One run each, on three cores of a busy machine that also ran the client. Two servers and 40 ranges; each write is one sample of ten values with a key of 110 bytes, sent by `froe-client` in batches of 50, to 15,000 devices of uneven rates. Afterwards every cell was read and compared.

| Fault | Commit; `server.memory` | Load | Result |
|---|---|---|---|
| Both NameNodes are killed for 608 s | 1ad3f15f; 3 GB | 3,750 writes/s for each server, and 15 reads/s, for 600 s | No request failed. The slowest write took 1.3 s in the client's first 30 s, and 0.26 s later. Each log grew by 830 MB before compression. Both servers kept their incarnations |
| Power loss, and one of five DataNodes stays down; no log has a proven end | Shortly before 39b7708a; 1 GB | 675,000 writes for each server, which is 30 minutes of a tenth of 3,750 writes/s, sent in 253 s | The ranges were reassigned 5.6 s after the suspicion; that commit lacks 8 s of the [present wait](../../docs/internals/log.md#a-fence-without-a-seal). No write failed; at that rate, seven times the target's, some waited up to 4 s. The heaps held 64 MB at the end. The ranges served 1 s after the seal |

## Latest figures before 4fca32fc

These were on the Performance page until one commit's figures replaced them.

Unless a section says otherwise:

- An idle VM with 32 AMD EPYC cores, 128 GB and one disk ran the client, 6 servers and 6 DataNodes. CPU time counts the cluster with HDFS, and not the client.
- A cell has three runs, or their range. Froe alternated with the peer or release beside it. HBase is [2.6.4, tuned](../../peer-hbase/README.md).
- *Shared cores* means three to five Xeon cores of a busy host, for the cluster and its client. Differences below 30% mean little there.
- The benchmarks check all answers and acknowledged writes. **Missed targets are bold.**

### Heal time, before 4fca32fc

`bench recovery` kills a server that holds 42 million unflushed writes (6.8 GB in 30 files and 200 ranges), under 100,000 writes/s and 5,000 reads/s. The heal ends when every range has returned a row of the backlog and acknowledged a write. It is a fresh cluster's first recovery. The command sets `log.file-size=224MB`, and turns off the balancer and range splits.

```sh
bin/froe bench recovery --survivor-writes 2000000 --before 5s --after 2s --skip-flush
bin/froe bench recovery --system hbase --victim-memory 24GB --memory 10GB --timeout 180s
```

| | Froe, `fd9e2d0e` | HBase | Target |
|---|---|---|---|
| Heal, s | **0.65; 0.87; 0.67** | 36 to 42 | 0.5 |
| Log sealed; ranges reassigned, s | 0.11 to 0.24; 0.34 to 0.44 | | |
| Healthy ranges: longest gap in writes, ms | 44 to 69 | | |

HBase was measured on another VM, beside release 0.1.0, and barely sustains this load. While a recovery lasts, it fills the machine and raises the healthy ranges' p99 by more than 3 times. [The journal](../decisions/heal-time.md) has the profile and the bounds.

#### Racks, before 4fca32fc

`bench rack` kills the servers and DataNodes of one of three racks: 20 of 60 servers, with 3.2 GB in about 400 log files. Each recovery takes 215 to 246 CPU s, or nearly all of the 32 cores.

| `bench rack --before 6s --after 1s --skip-flush`, s | `fd9e2d0e` | Target |
|---|---|---|
| Logs sealed | 2.3; 3.2; 2.8 | |
| Heal | **7.7; 7.9; 8.8** | 5 |
| Healthy ranges: longest gap in writes | 0.9; 0.6; **1.1** | 1 |
| Their slowest request | 3.3; 1.8; 4.2 | |

`--namenode-delay 500ms` delays each NameNode response from a second before the fault, through a proxy. The heal time then counts the successive NameNode calls of a recovery. This form has ranges with files, ready standbys and 45 log files, and runs on four cores:

```
bin/froe bench rack --namenode-delay 500ms --servers 6 --ranges 120 --memory 700MB \
  --flushed-writes 20000 --backlog-writes 300000 --survivor-writes 20000 \
  --write-rate 2000 --read-rate 200 --set log.file-size=1MB --set log.max-files=100 \
  --before 6s --after 5s --skip-flush
```

Three runs of `ea338f27` on ten cores healed in 1.8 to 5.0 s, against a target of 5 s, and fenced no healthy server. [The journal](rack-heal-on-400-servers.md#one-machine) has them, and newer times of smaller crashes.

The next figures are single runs of six servers on shared cores, which each recovery saturated. Each lost server had 1 million unflushed writes. The targets are for separate machines. The journal has [the options](#racks), and [the timelines and bounds](../decisions/rack-failover.md).

| Fault | Command | Commit | Heal; slowest healthy request, s | Target |
|---|---|---|---|---|
| A silent rack with the control roles | `rack --fault cut_off --with-control` | `bf901254` | **4.3; 0.44** | 3; 0.3 |
| A rack crashes | `rack` | `452b3558` | **1.6**; 0.35 | 1 |
| A host goes silent | `recovery --fault cut_off` | `bf901254` | **2.8**; 0.19 | 1.5 |
| 4 of 8 servers crash, with 111 files | `split` | `bf901254` | 4.9; writes resume after **2.4** | Writes in 2 |

#### Power loss, before 4fca32fc

All hosts lose power under a light load, and one stays down. Seven hosts in network namespaces ran on shared cores, so the start of the processes takes most of the time. One run each. These commits lack 8 s of the [present wait before early writes](../../docs/internals/log.md#a-fence-without-a-seal).

| JournalNodes; absent host | Commit | Until all ranges accept writes, s; target 60 |
|---|---|---|
| 3; one of four workers | `45cf68d5` | 46 from power-on |
| 5; a worker with a JournalNode | `4912e805` | 54 from power-on |
| 3; a control host | Before `45cf68d5` | 36 from the start of `admin declare-lost` |

Without both NameNodes for 608 s, two servers took 3,750 writes/s each and served reads, and no request failed (`1ad3f15f`, one run on shared cores).

### Writes, before 4fca32fc

#### Small requests, before 4fca32fc

`bench production` gives each server what it gets in a cluster of 400: 3,750 writes a second, in requests of two or three rows.

```sh
# The peer: --system hbase --set hbase.client.ipc.pool.size=4
bin/froe bench write --memory 8GB --batch-size 15 --rate 22500 --warm-up 40s --duration 10s \
  --then '--batch-size 1 --concurrency 1 --warm-up 4s --duration 5s'
```

An asterisk marks a run in which the VM's host withheld over 10% of its CPU time.

| | Froe, `9cf0f3bd` | HBase | Target |
|---|---|---|---|
| CPU s per million writes | **160; 208\*; 193\*** | 324; 297; 323\* | A third of HBase's |
| Batch p50, ms | **4.5; 5.4\*; 5.5\*** | 39; 22; 129\* | 4 |
| Batch p99, ms | 7.9; **25\*; 13\*** | 76; 39; 268\* | 8 |
| One write at a time: p50, ms | **1.14; 1.51\*; 1.47\*** | 2.21; 1.91; 4.5\* | 0.8 |

A log sync took 0.8 to 1.1 ms. A lower `log.busy-sync-interval` trades CPU time for latency; [the journal](../decisions/small-requests.md) has the profile and the bounds.

Beside a paused DataNode, the longest log write took 6, 15 and 9 ms, against a target of 20 (`bench log --logs 2 --rate 7500 --batch 3 --fault pause`, `9da74f74`).

#### Large batches, before 4fca32fc

```sh
bin/froe bench write --set log.max-files=5 --concurrency 192 --warm-up 10s --duration 30s
```

| Batches of 1,000, with flushes | `9cf0f3bd` | Target |
|---|---|---|
| Million writes/s | 1.15; 0.86\*; 1.03\* | |
| CPU s per million | **16.0; 16.5\*; 15.0\*** | 8 |

HBase wrote 0.29 to 0.35 million/s at 52 to 59 CPU s per million, in batches of 6,000 and without flushes, [beside release 0.1.0](figures-0.1.0-one-machine.md). [The journal](../decisions/write-cost.md#the-peak-with-flushes) has the profile and the bound.

#### Large values, before 4fca32fc

Two rounds on shared cores, of a build just before `4eb16d82` and of `b8ddd782`, with `server.pre-touch=true`. [The journal](../decisions/mixed-sizes.md#values-of-8-bytes-to-1-mb) has the profile.

```sh
# The peer, in place of --google-client: the options above, and --set froe.bench.compression=ZSTD
bin/froe bench write --servers 3 --datanodes 4 --memory 2GB --ranges 60 --devices 300000 --value-bytes 8 \
  --max-value-bytes 1048576 --batch-size 100 --rate 2500 --warm-up 38s --duration 2s --google-client \
  --then '--batch-size 100 --concurrency 24 --warm-up 3s --duration 6s --google-client'
```

| 8 bytes to 1 MB | Froe | HBase | Ratio |
|---|---|---|---|
| Writes/s | 15,853; 19,349 | 10,835; 15,687 | 1.5; 1.2 |
| CPU s per million | 217; 171 | 266; 188 | **1.2; 1.1**. Target 1.5 |

#### Busy rows, before 4fca32fc

The same builds and cores, with 16 calls in flight, from [the predecessor](../decisions/busy-rows.md#results) of `bench busy-rows`. Each cell has the rate in 1,000 rows/s, and its ratio to `6caa28a3`, which does not check late requests. The target is 1.5.

| | Alone | Beside a client with a round trip of 40 ms |
|---|---|---|
| 50 rollup rows | 121; 126 (1.62; **1.14**) | 132; 149 (1.78; **1.46**) |
| One counter | 16.0; 18.6 (3.8; 3.1) | 8.5; 15.9 (2.0; 1.7) |
| Skewed day rows | 46; 53 (2.3; **1.03**) | 52; 94 (**1.35; 1.48**) |

### SQL queries, before 4fca32fc

`bench query` loads a day of ten metrics from 35,000 devices (504 million values), and runs 13 kinds of [query](../../docs/sql.md) from TSBS's two sets, one at a time, beside 100,000 values/s. Froe's samples are 5% late and 1% repeated, with three hours unflushed. The peers get each sample once and on time, and have no result cache.

Froe is `d48f1c69`, with one server. Each system and its client had 8 cores of the VM. Froe's two schemas ran at the same time, in turn with the two peers, for three rounds on the same data.

```sh
# Also --targets sample; victoriametrics with --victoriametrics PROGRAM; questdb with --questdb-jar JAR
taskset -c 0-7 bin/froe bench query --targets day --states ingest --query-duration 1s --keep-history --seed 994029469
```

| p50, ms | Day rows | Sample rows | VictoriaMetrics 1.79.5 | QuestDB 9.3.4 |
|---|---|---|---|---|
| One device's hour | 1.7-1.9 | 1.5-2.2 | 0.7 | 1.2-1.4 |
| One device's day in buckets; target 2 | **2.0-2.5** | **2.4-4.0** | 0.8-1.0 | 3.0-3.2 |
| Its p99; target 20 | 7.0-7.2 | 8.2-11 | 2.0-3.5 | 8.9-10 |
| 8 devices, 5 metrics | 3.9-4.9 | 5.1-7.0 | 3.5-5.2 | 10-11 |
| Hourly mean of the fleet | 519-646 | 2,048-2,201 | 356-466 | 240-288 |
| Its CPU time | 2,003-2,563 | 8,113-9,016 | 1,710-2,203 | 1,850-2,320 |
| Hourly mean of each site | 485-565 | 2,155-2,553 | 369-527 | 422-442 |
| Filtered product of two metrics, by site | 598-692 | 1,198-1,389 | 1,104-1,384 | 33-38 |
| Five hourly means of each device | 2,638-2,925 | 3,832-4,582 | 2,465-2,790 | 1,480-2,197 |
| Top 10 devices | 491-544 | 2,100-2,577 | 379-458 | 142-209 |
| Samples above a threshold | 436-455 | 1,616-1,921 | 602-700 | 81-109 |
| 10-minute means above a threshold | 1,011-1,138 | 1,802-1,914 | 226-266 | 395-615 |
| The last 5 minutes | 94-107 | 458-491 | 77-104 | 4.9-6.7 |
| The latest value of each device | 185-217 | 836-914 | 425-469 | 11-16 |
| Low batteries in the last 15 minutes | 134-147 | 492-514 | 138-174 | 4.7-6.9 |

The target for the ten fleet queries is half of VictoriaMetrics' time, and for aggregates QuestDB's. **Only the latest value, with day rows, meets it in every round.** A query reads `query.pages-per-server` ranges at once, so it used four of the eight cores; a value of 8 halved the hourly mean's time on less data. [The journal](../decisions/query-speed.md) has the profiles and the bounds.

On 43 million values and shared cores, the hourly mean took 85 ms on `3f59df50`, and 618 ms through ReadRows on `6d95c1a5` (`--read-rows --launcher`): **7 times** as long, against a target of 30.

### Telemetry, before 4fca32fc

`bench telemetry` writes samples of ten 8-byte metrics from skewed devices. A compacted value takes 1.05 bytes with a row for each sample, and 2.15 with a row for each day. HBase, with FAST_DIFF and Zstandard, needs 5.83 and 7.39 ([one earlier run](#telemetry)).

#### Dashboard reads, before 4fca32fc

One run of each system on shared cores, beside 200,000 values/s. Froe is `de8d19f0`. [The journal](../decisions/dashboard-reads.md) has the changes and the bound.

```sh
bin/froe bench telemetry --servers 2 --datanodes 3 --memory 3GB --ranges 8 --max-age 15s --duration 15s \
  --query-duration 5s --history-devices 400 --threads 2 --rate 200000 --set flush.size=32MB
```

| Queries/s | Froe | HBase | Ratio; target 3 |
|---|---|---|---|
| Expiring table: latest sample | 21,372 | 2,454 | 8.7 |
| A row for each sample: latest | 40,530 | 4,452 | 9.1 |
| Last hour | 7,245 | 2,866 | **2.5** |
| Last hour of 500 devices | 21 | 10 | **2.1** |
| A row for each day: latest | 14,321 | 1,979 | 7.2 |
| Last hour | 7,780 | 1,432 | 5.4 |
| Last hour of 500 devices | 33 | 5 | 6.6 |

#### Requests beside bulk work, before 4fca32fc

`08af4c91` on 16 cores of the VM, with `bench query` on the others; three rounds in one cluster. The target is at most twice the round's p99 beside nothing. [The journal](../decisions/dashboard-reads.md#beside-bulk-work) has the bound.

```sh
bin/froe bench interference --servers 1 --datanodes 3 --memory 6GB --ranges 8 --history-devices 400 \
  --duration 4s --rounds 3 --set server.pre-touch=true
```

| Beside | Its million values/s | Write p99, ms | Read p99, ms |
|---|---|---|---|
| Nothing | | 9.9; 8.9; 6.6 | 3.9; 3.4; 1.1 |
| Fleet queries | 230 to 295 | 12; 9.8; 9.3 | 5.8; 3.8; **4.8** |
| Scans | 16 to 18 | 8.3; 8.1; 6.7 | 4.5; 4.5; **3.6** |
| A backfill | 4.2 to 5.0 | 15; **38; 26** | 4.9; 5.3; **16** |

### Collected metrics, before 4fca32fc

`bench metrics` writes an hour of 50,000 series, with 5% of the reports late and 1% repeated, and reads devices back by a label. A `tsbs` device has 100 series, and a `node` device those of a Prometheus node exporter. The peer is three instances of VictoriaMetrics 1.79.5, each of which gets every sample and acknowledges it without an fsync.

```sh
options=(--series 50000 --reads 40 --connections 8)
bin/froe bench metrics "${options[@]}" --servers 3 --datanodes 4 --memory 6GB --ranges 24 --rounds 2 --froe-client
bin/froe bench metrics "${options[@]}" --workloads tsbs --protocols line --peer-endpoints A,B,C --peer-pids X,Y,Z
```

Froe is `38711dd4`, in its second round; an asterisk marks the first, which includes compilation. Remote write has since become about 0.2 to 0.4 µs cheaper [to parse](../decisions/metrics-tables.md#profile).

| | `tsbs`, line protocol | `tsbs`, remote write | `node`, line protocol | `node`, remote write | Target |
|---|---|---|---|---|---|
| CPU µs for each value | **4.3-4.4** | **4.9-5.2** | **3.7-5.0** | **4.8-4.9\*** | |
| The same values through `froe-client` | 2.3-2.4 | 2.3-2.4 | 2.2-2.3\* | 2.2-2.3\* | 1.5 times |
| VictoriaMetrics | 5.2-5.7 | 9.0-9.2 | 5.3-5.6 | 5.5-6.5 | Half |
| Bytes for each compacted value, with the index | 0.43 | 0.43 | 0.50 | 0.50 | |
| VictoriaMetrics | 1.02-2.66 | 1.15-1.17 | 0.86-0.89 | 0.88 | Fewer |
| A device's last hour: p99 of 40 reads, ms | 9-13 | 10-12 | 101-135 | 106-129\* | |
| VictoriaMetrics | 7-17 | 9-14 | 37-49 | 39-47 | |

Among 10 million series (`--series 20000 --idle-series 10000000 --reads 1000`), a `tsbs` device's last hour had a p50 of 5.9 ms and a p99 of 16 ms, against a target of 20. That is one run of `08af4c91`, on 16 cores.

### Change streams, before 4fca32fc

`bench changes --servers 3 --datanodes 3 --memory 2GB --ranges 24 --skew zipf --warm-up 12s --duration 8s` writes at half of its peak, while one reader follows all ranges. In one run of `040e1083` on shared cores, at 9,600 writes/s, a change reached the reader after 8 ms (p50) and 25 ms (p99). Catch-up from files ran at 6.6 times the peak of writes.

Without a reader, a stream [added 15% and **40%**](#cost-of-a-change-stream) to a write's CPU time, against a target of 25% (`fb8be8b4`, shared cores; the second run beside a build).

### Replication, before 4fca32fc

The lag is the time from an acknowledgment until a read at the replica returns the row. The round trip is 80 ms.

```sh
# The baseline: --no-replica
bin/froe bench replication --servers 3 --datanodes 4 --memory 8GB --ranges 120 --rate 200000 \
  --warm-up 12s --duration 15s --steady-only
```

| 200,000 writes/s, `fa080f6e` | With a replica | Without | Target |
|---|---|---|---|
| Lag p99, s | 0.27; 0.26; 0.26 | | 1 |
| The primary's CPU s per million writes | 23.8; **21.4; 21.4** | 21.6; 16.5; 16.4 | 25% more |

Faults and HBase were measured at a tenth of that rate, on shared cores with only the C1 compiler: one run each of `2c9d158b` and `e4905fe9`. The journal has [the command](#replication).

| | Froe | HBase | Target |
|---|---|---|---|
| Lag p99, s | 0.26; 0.25 | 8.4 | Half of HBase's |
| CPU s per million writes: primary; replica | **40.8; 43.3** | 59.9; 67.1 | Half of HBase's |
| Lag p99 through a server's crash at the primary, s | 1.5; 1.3 | | 5 |
| The same at the replica | **6.3**; 0.6 | | 5 |
| Longest write through the crash at the primary, s | **1.2; 1.1** | | 0.5, as without a replica |
| Catch-up after 60 s without the link, over the write rate | 6.6; 10.6 | | 3, after 5 minutes |
| Pause of writes in a planned switch, s | 0.8; 0.5 | | 2 |
| Forced switch, s | 0.3; 0.2 | | 10 |

After 5 minutes without the link, the replica caught up at 7.0 times the write rate. That is [one run](../decisions/replication.md#five-minutes-without-the-link) of `f350ce6b` at 10,000 writes/s on three saturated cores, in which the lag's p99 was **1.3 s** and a planned switch paused writes for **4.7 s**. The journal has [the bounds of the missed targets](../decisions/replication.md#missed-targets).

### Rollups, before 4fca32fc

`bench rollup --servers 2 --datanodes 3 --ranges 1 --memory 2GB` writes 20,000 samples a second to 667 skewed devices, in turn with and without a rollup of 30 s. These are three rounds of one run of `f1c5f52d`, on three shared cores. [The journal](../decisions/rollups.md#bounds) has the bounds, and the method of the last two rows.

| | Measured | Target |
|---|---|---|
| From an interval's end; from a late sample, until the summaries are current | 4.5 to 5.6 s; 2.9 to 3.1 s | 10 s |
| CPU for each write, over a plain table | **+18% and +36%**; −22% in the first round, while the cost still fell | 15% |
| A year of one device's metric, hourly: one family; all six | 5.4 ms; **24.7 ms** | 10 ms |
| Backfill | 34,000 summaries/s | |
| From the end of an hour with 35 million values | 8.0, 9.1 and **12.4 s** | 10 s |
| The same through a rollup of a minute, one run | 9.0 s | 10 s |

## Further results of 4fca32fc

These are from the runs on the [Performance](../../docs/performance.md) page.

- `bench rack`: the timeline's step "suspected and fenced" came after 4.16, 0.16 and 4.26 s. The heals took 231, 288 and 327 CPU s.
- `bench metrics`, in its first round, which includes compilation: 7.9 to 8.4 CPU µs per value for line protocol, 6.3 to 7.4 for remote write, and 3.0 through `froe-client`.
- `bench rollup`: a write took 80.2, 64.5 and 45.9 CPU µs in a plain table, so the cost still fell in the last round. A change stream alone added 12%, 7% and 21%.

### A rack's crash with Google's client

One run of `timeout -k 10 480 bin/froe bench rack --before 6s --after 1s --skip-flush --google-client` printed no result and no check. The load started at 143.5 s, and the rack was killed at 171.0 s. The only later line, at 212.7 s, was `Recovering: 1 of 1 split tasks finished, 200 of 200 ranges serve`; the rack had 4,000 ranges in the other runs. The benchmark's own `--timeout` of 120 s printed no error. The process outlived SIGTERM by 10 s, and was killed. The run used 25 of the 32 cores on average. No thread dump was taken.

Two runs of `8620dd50` on 32 cores show that **the cluster heals, and the benchmark's JVM is stuck in garbage collection**. They added `-XX:-PerfDisableSharedMem` and `-Xlog:gc` to `FROE_JAVA_OPTIONS`, and we killed them 101 and 68 s after the crash. The first run's `admin status` called a wrong port, so the cluster's state is from the second.

| Source | Run | Observation |
|---|---|---|
| `admin status`, 25 and 62 s after the crash | 2 | 12,000 of 12,000 ranges serve, and no recovery is active. The verdict is `degraded`, for the killed nodes and, at 62 s, for 28 files that lacked a replica |
| The coordinator's log | 2 | The last failed server's log was retired after 43.7 s |
| `count --limit 100000`, through the server that Google's client calls | 2 | It succeeded, a minute after the crash |
| `jstat -gcutil` of the benchmark, after 60 s | Both | The old generation is 100% full, and full collections take 9.5 of 10 s in the first run, and all of 5 s in the second |
| The benchmark's GC log | Both | Full collections start about 20 s after the crash, and later free nothing: `3549M->3549M(3710M)`. The heap keeps its initial size. The first run's `jstat -gccapacity` gave a maximum of 31 GiB |
| Class histogram | 1 | 254,000 gRPC calls, with as many retrying futures of Google's client |
| Thread dump | 1 | No deadlock among 1,311 threads, 1,053 of them gRPC's executors. The main thread waits in `FroeDriver.findRecovery`, under `FaultInjector.waitForHeal`, which checks `--timeout` only between such calls |

The likely causes, neither tested: `bin/froe` gives benchmarks `-XX:-UseAdaptiveSizePolicy`, so the heap does not grow; and without `--max-waiting`, neither the load nor the probes of 4,000 ranges limit their unanswered requests. The heal time that Google's client sees remains unmeasured.
