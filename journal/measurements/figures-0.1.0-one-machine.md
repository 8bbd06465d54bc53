# Figures of release 0.1.0: one machine

Every run behind that release's [Performance](../../docs/performance.md) page, with its commit, as it was recorded then.

## Heal time

`bin/froe bench recovery` kills a server that holds 42 million unflushed writes (6.8 GB in 30 files and 200 ranges), under 100,000 writes/s and 5,000 reads/s. The heal ends when every range has returned a row of the backlog and acknowledged a write. It is the first recovery of a fresh cluster, after the servers' [warm-up](../decisions/warm-ups.md). The command sets `log.file-size=224MB` and turns off the balancer and range splits. Every run then checked all of its 79 to 82 million acknowledged writes.

One idle VM with 32 AMD EPYC cores, 128 GB and one disk ran everything: the client, 6 servers and 6 DataNodes. Its memory was touched once beforehand. Three rounds, each of Froe (`700c7ee`), tuned HBase 2.6.4 and the tag `baseline`:

```
bin/froe bench recovery --json > froe.json
bin/froe bench recovery --json --system hbase --victim-memory 24GB --memory 10GB --timeout 180s > hbase.json
bin/froe bench chart froe.json hbase.json > recovery.svg
```

| runs 1 / 2 / 3 | Froe | HBase | `baseline` | target | hardware limit |
|---|---|---|---|---|---|
| **heal, s** | **2.96 / 3.13 / 3.11** | 36.2 / 41.7 / 41.1 | 8.4 / 9.1 / 9.0 | a tenth of HBase's, about 3 | 1.2 |
| HBase's time over Froe's | **12.2 / 13.3 / 13.2** | | | 10 | |
| CPU s of the cluster until then | 70 / 74 / 72 | 825 / 905 / 836 | 220 / 240 / 241 | a tenth of HBase's | 32 |
| all ranges accept new writes, s | 1.10 / 1.11 / 1.03 | 36.2 / 41.3 / 41.1 | at the heal | 1: **missed** | |
| log sealed, s | 0.50 / 0.58 / 0.58 | | 0.94 / 0.78 / 1.03 | | |
| ranges reassigned, s | 0.67 / 0.73 / 0.71 | | 1.21 / 1.06 / 1.30 | | |
| log split, s | 1.82 / 2.17 / 2.07 | | 3.3 / 3.7 / 3.7 | | |
| ranges flushed and log deleted, s | 39 / 39 / 38 | | 16 / 18 / 18 | | |
| CPU s from the start of the load until then | 1,040 / 1,046 / 1,060 | 2,030 / 2,285 / 1,988 | 900 / 985 / 965 | | |

| p99 in ms, before the fault → after it | run 1 | run 2 | run 3 | worst `baseline` | target |
|---|---|---|---|---|---|
| healthy ranges until the log's deletion: writes | 14 → 51 | 22 → 51 | 24 → 34 | 16 → 1,900 | 3 times: **missed in run 1** |
| the same, in the worst half second | 276 | 311 | 236 | | |
| healthy ranges: reads | 3.4 → 5.0 | 4.3 → 6.6 | 4.3 → 6.1 | 3.4 → 898 | 3 times |
| the same, in the worst half second | 110 | 157 | 211 | | |
| healthy ranges: longest gap in writes | 193 | 305 | 232 | 1,059 | 1,000 |
| recovered ranges, first 10 s: reads | 2.9 → 3.9 | 4.0 → 4.1 | 3.4 → 4.2 | 1.9 → 16 | 3 times |
| recovered ranges, first 10 s: scans | 4.6 → 4.4 | 4.9 → 4.8 | 4.0 → 5.1 | 2.1 → 19 | 3 times |

![Throughput and latency of Froe and HBase through a crash, in round 1](recovery-0.1.0.svg)

- Two runs of `24fb5e4` on another VM, whose memory was untouched, healed in 2.77 and 2.93 s and 63 and 66 CPU s, and accepted writes after 1.00 and 1.11 s. Each p99 above stayed within 3 times; that of healthy ranges' scans rose 3.3 and 2.2 times. The CPU time from the start of the load was 1,520 s.
- The healthy ranges' p99 covers 39 s, most of which is the [paced flush](../../docs/internals/log-splitting.md#the-first-flush). Over the 3 s of the recovery alone it is far above 3 times: the recovery fills the machine that also runs HDFS and the client.
- The disk sustains about 400 MB/s, and HBase writes three replicas of its split output. Its master reported 34 to 39 s for the recovery. A separate study without foreground load measured 31 to 34 s and 790 CPU s, which is 9.8 to 11.5 times Froe's time.
- HBase barely sustains this load: its write p99 was 1.3 to 2.3 s before the fault. Latency counts from when a request was due, so afterwards it shows how far the load has fallen behind. Its CPU time includes that load.
- Three things differ for HBase, so that it loads and finishes: each batch of its backlog is in one region (5.9 GB of log), each foreground load has at most 64 batches in flight, and the probe has its own connection. Its table is not compressed. The benchmark does not see its log's deletion, so its total CPU ends at the heal.
- The load generator's JVM compiles untaken branches, as the servers do (`-XX:PerMethodTrapLimit=0`). Without that, a client's first failure also slows its own other requests.
- [The journal](../decisions/heal-time.md) has the profile, what each change gained, and what bounds the misses.

### By number of workers

One run each of `bin/froe bench recovery --cores-per-server 4 --after 3s --servers N`, on the same type of VM and an earlier commit. Each survivor is a worker and a new owner. A single survivor cannot hold this backlog within its memory budgets.

| workers of 4 cores | backlog, million writes | heal, s | log split, s | CPU s |
|---|---|---|---|---|
| 1 | 40.8 | 14.66 | 8.83 | 79 |
| 2 | 42.3 | 5.21 | 4.58 | 49 |
| 5 | 42.2 | 3.44 | 2.29 | 72 |

### Other backlogs and faults

**One run each** on an idle VM of that type; all acknowledged writes were checked. Survivors held at most 2 million writes instead of 7 million (`--survivor-writes`), and the runs had `--before 5s --after 2s --skip-flush` or nearly that. The cases marked (1) ran on `f94202b` or shortly after, the others on commits up to `623901b`.

| case | options | heal, s | writes, s | CPU s | target, s |
|---|---|---|---|---|---|
| silent loss of a server and a DataNode; a 1.5 s pause before it reassigned nothing | `--fault silent --pause 1500ms` | 6.29 | 5.42 | 71 | 7 |
| the same (1) | | 7.02 | 5.89 | 80 | 7: **missed** |
| the coordinator dies after 131 of 238 tasks (1) | `--second-fault coordinator` | 3.21 | 1.13 | 71 | 6 |
| a worker dies after 122 of 238 tasks; its own ranges count too (1) | `--second-fault worker` | 3.56 | 1.97 | 76 | 6 |
| a tenth of the backlog (1) | `--backlog-writes 4200000 --survivor-writes 700000` | 0.90 | 0.80 | 11 | 1 |
| 94 million 8-byte values (1) | `--value-bytes 8 --backlog-writes 94000000 --victim-memory 20GB` | 5.40 | 1.28 | 111 | 6 |
| 1 KB values | `--value-bytes 1000 --backlog-writes 6400000 --survivor-writes 1000000 --write-rate 15000` | 2.51 | 1.04 | 57 | 6 |
| 6,800 values of 1 MB (1) | `--value-bytes 1000000 --backlog-writes 6800 --survivor-writes 300 --write-rate 16 --read-rate 50 --victim-memory 20GB` | 3.20 | 3.20 | 60 | 6 |
| incompressible | `--random-percent 100` | 3.71 | 1.14 | 81 | 6 |
| half overwrites and deletes: 42 million edits, 5.7 GB | `--backlog-shape mixed` | 4.31 | 1.06 | 99 | 6 |
| two ranges | `--ranges 12 --set flush.size=16GB --victim-memory 20GB` | 2.80 | 0.93 | 56 | 6 |
| one range | `--ranges 6 --set flush.size=16GB --victim-memory 20GB` | 7.20 | 0.88 | 91 | 6: **missed** |
| one range, whose new owner has a 16 GB heap | `--ranges 6 --set flush.size=16GB --victim-memory 24GB --memory 16GB` | 4.60 | 0.82 | 69 | 6 |
| overwrites of one cell | `--backlog-shape one_cell --set flush.size=16GB --victim-memory 24GB --memory 16GB` | 6.43 | 1.15 | 117 | 6: **missed** |
| ten times the survivors' budgets | `--memory 1360MB --victim-memory 16GB --set split.replay-memory-fraction=0.1 --survivor-writes 700000 --watch-memory` | 13.6 | 1.28 | 282 | |

- After the coordinator's death the workers had split 6.88 GB, as without it, so no task was repeated. A worker's outputs die with it, and only those are made again.
- In a silent loss, the lock expires after about 4 s. The longest gaps in healthy writes were 0.5 and 0.7 s.
- One range has one owner. With the default heap of 12 GB it cannot hold this backlog within its budget, and first writes part of it to HDFS. The default `flush.size` never lets one range collect that much.
- With 1 MB values the probes' own writes probably exceeded the limit on early writes, and healthy writes had a p99 of 1.7 s.
- In the last case each survivor recovered 1.37 GB. The highest samples were 127.8 MB of outputs (budget: 128.3) and 143.6 MB of replayed edits (budget: 142.6): a thread checks the budget after it adds a block.

## Writes

One VM with 32 AMD EPYC cores, 128 GB and one disk ran the client, 6 servers, 6 DataNodes and 1,200 ranges, and nothing else. HBase 2.6.4 and Froe ran alternately, three times each: twice with the write path of `86c0094`, and then `24fb5e4` on another VM of that type. Every run checked all its acknowledged writes. Froe had its defaults, with idempotency tokens, except for the backlog limit. CPU counts the cluster with HDFS, not the client.

The VM's speed varied. **During about half of Froe's second run the host withheld 4 to 11 cores**, and a bare HDFS sync took half as long again. The heaps were not touched beforehand, which costs both systems CPU time.

| load, runs 1; 2; 3 | Froe, 1,000 writes/s | p99 ms | HBase, 1,000 writes/s | p99 ms | ratio | target |
|---|---|---|---|---|---|---|
| random rows, 2 minutes, 1 GB backlog limit | 1,450; 1,258; 1,390 | 370; 358; 332 | 307; 346; 290 | 4,096; 3,802; 4,345 | 4.7; 3.6; 4.8 | 1,500: **missed**. 4 times: **missed in run 2** |
| CPU s per million of those | 10.3; 12.5; 11.7 | | 59.2; 51.5; 58.7 | | 5.7; 4.1; 5.0 | 5: **missed in run 2** |
| random rows, 1 million/s offered for 30 s, with flushes | 1,003; 956; 996 | 315; 1,590; 363 | | | | 100 ms: **missed** |
| each batch in one range, for 4 s | 3,349; 2,315; 2,762 | 368; 270; 407 | 1,221; 1,207; 1,286 | 296; 283; 281 | 2.7; 1.9; 2.1 | 2: **missed in run 2** |
| single rows, 8,192 in flight | 421; 218; 298 | 84; 96; 123 | 83; 108; 101 | 518; 663; 688 | 5.1; 2.0; 2.95 | 3: **missed in runs 2 and 3** |
| single rows, 512 in flight | 75; 29; 54 | 18; 41; 21 | 40; 51; 48 | 27; 22; 20 | 1.8; 0.6; 1.1 | 3: **missed** |

| p50 with one in flight, ms | run 1 | run 2 | run 3 | target |
|---|---|---|---|---|
| a bare HDFS sync, on Froe's cluster | 2.59 | 4.02 | 2.70 | |
| a Froe write | 3.29 | 5.12 | 3.60 | 0.5 more: **missed** by 0.2 to 0.6 |
| an HBase write | 4.32 | 4.30 | 4.11 | |

With `node.polling-threads=1`, which takes a core in each process, [the difference](../decisions/write-throughput.md#a-lone-write) fell from 0.9 and 1.25 ms to 0.66 and 0.47 ms.

- **The disk bounds the sustained load.** It alternates between about 900 and 400 MB/s, also in a plain test of appends and fsyncs. Three replicas of the log and of the flushes are 460 bytes per write, so in run 1 Froe alternated between 1.2 to 1.8 million writes/s and 0.7 to 0.9 million.
- `log.codec=zstd` lowers that to 415 bytes. Its one run reached 1.25 million/s, because the disk was slow for longer. It is off because it would slow recoveries.
- At 1 million/s the p99 of run 1 was 330 to 370 ms in each 5 s at first, and 56 ms in the last full interval. Without flushes and with touched heaps it was 62 to 110 ms in four runs.
- The backlog may grow to twice its limit before writes are refused (`log.throttle-factor`). In two minutes each range is flushed about four times, and no merge is due before `compaction.min-files` (8) files. Compactions lower the long-run rate further: see [their write amplification](../../docs/internals/ranges.md#compaction-and-retention).
- A single-row write is one request, sent at once as a message on a shared stream. With 512 in flight, the log's syncs bound the rate.
- HBase's windows were too short for any flush, which favors it. It ran its `tuned` profile with four connections to each server, and batches of 6,000 random rows. One run of its `default` profile wrote 1,223,000/s in single-range batches. On other VMs of this type it reached 388,000 to 405,000/s with random batches, and 1.4 million/s in one range.
- Google's Java client through one server wrote 1.39 to 1.76 million rows/s for 4 s, which is 0.85 to 0.97 of `froe-client` (target: 0.5). Those three runs (`--google-client`, [set-up](../../docs/performance.md#set-up-of-googles-java-client)) were on other VMs and an earlier commit, with `client.max-concurrent-batches=48`.
- [The journal](../decisions/write-throughput.md) has the profiles and the experiments.

```sh
bin/froe bench write --set log.max-files=5 --concurrency 192 --warm-up 10s --duration 120s

# HBase's first run had a warm-up of 12 s.
short_loads=(--batch-size 1 --threads 8 --concurrency 8192 --warm-up 18s --duration 4s
  --then '--batch-size 1 --concurrency 512 --warm-up 1s --duration 3s'
  --then '--batch-size 1 --concurrency 1 --warm-up 1s --duration 2s')
one_range=(--then '--single-range --concurrency 192 --threads 8 --warm-up 6s --duration 4s')
bin/froe bench write --set log.max-files=5 "${short_loads[@]}" \
  --then '--hdfs-sync 6 --warm-up 2s --duration 1s' "${one_range[@]}" \
  --then '--rate 1000000 --warm-up 2s --duration 30s'
bin/froe bench write --system hbase --set hbase.client.ipc.pool.size=4 "${short_loads[@]}" \
  "${one_range[@]}" --then '--batch-size 6000 --concurrency 192 --warm-up 8s --duration 12s'
```

### A crash under heavy load

One run of `bin/froe bench recovery --write-rate 1000000 --backlog-writes 30000000 --skip-flush --after 5s` on `24fb5e4` killed a server with 32 million unflushed writes, at 72% of the sustained rate. It healed in 3.11 s and 67 CPU s, accepted writes after 1.41 s, and lost none of 81 million. On healthy ranges the write p99 was 1.6 s before the fault and 2.7 s after it, and the longest gap was 0.5 s.

### Overload

Two servers of 3 GB with flushes running (`--servers 2 --datanodes 3 --memory 3GB --set log.max-files=2`) took 704,000 writes/s in a closed loop. Offered 2 million/s for 12 s, they acknowledged 681,000/s, and afterwards 707,000/s again. No server lost its lock. This is one run, on a machine that other jobs shared.

`OverloadIT` (`mvn -Pfull verify`) offers two servers with 256 MB heaps three times the rate that they have just reached in a closed loop. It requires that every refusal is a retryable `UNAVAILABLE`, that no refused row is stored and no acknowledged one is missing, and that no server exits or loses its lock. One run with rows of 1 KB, beside other tests:

| client | closed loop, writes/s | offered | acknowledged |
|---|---|---|---|
| `froe-client` | 112,000 | 335,000 | 115,000 |
| Bigtable API through one server | 88,600 | 266,000 | 110,000 |

## Splits, moves and skew

`bin/froe bench balance --memory 4GB` writes 300,000 rows/s, half of them from 1% of the devices,
which all start on one server. It then moves and splits ranges, restarts a server, and compares an
unsplit table with a pre-split one in a closed loop. Three runs on an idle 32-core VM, the last on `24fb5e4`:

| | Target | Runs 1 / 2 / 3 |
|---|---|---|
| Busiest server over the mean load, at first | | 2.4 / 3.7 / 3.0 |
| The same at the end; it fell under 1.5 after 7 s | 1.5 | 1.05 / 1.08 / 1.04 |
| Longest write to a range in 10 moves | 200 ms | 110 / 152 / 94 ms |
| The same in 10 splits | 200 ms | 139 / 132 / 125 ms |
| A restarted server has 80% of the mean load | | 13 / 12 / 13 s |
| An unsplit table reaches 80% of the pre-split rate | 60 s | 12 / 24 / 11 s, with 36 to 41 ranges |

In one run on a VM whose host withheld a third of its CPU time, a move paused a range for up to 216 ms,
and a split for 446 ms. `journal/decisions/balancing.md` has the parts of a pause.

## Reads, scans and YCSB

One idle VM with 32 AMD EPYC cores and 128 GB ran the client, 6 servers and 6 DataNodes. Each of three rounds measured HBase 2.6.4 and then Froe (`a74cf7f`), for 3 s after a warm-up, and checked every answer. The target is a ratio of 2; **misses are bold**.

| load, runs 1 / 2 / 3 | Froe, 1,000/s | HBase, 1,000/s | ratio | Froe's p99, ms | HBase's p99, ms |
|---|---|---|---|---|---|
| single row, cached, uniform | 459 / 442 / 383 | 95 / 62 / 106 | 4.8 / 7.2 / 3.6 | 3 / 4 / 10 | 25 / 30 / 24 |
| single row, cached, Zipf | 455 / 319 / 431 | 140 / 83 / 137 | 3.2 / 3.8 / 3.1 | 9 / 11 / 9 | 14 / 23 / 16 |
| single row, 10 times the cache, uniform | 100 / 114 / 131 | 31 / 33 / 58 | 3.2 / 3.5 / 2.2 | 21 / 18 / 16 | 86 / 70 / 48 |
| single row, 10 times the cache, Zipf | 171 / 222 / 309 | 68 / 68 / 58 | 2.5 / 3.3 / 5.3 | 15 / 12 / 8 | 36 / 35 / 40 |
| last 100 samples of a device, uniform | 96 / 78 / 100 | 60 / 41 / 79 | **1.6** / **1.9** / **1.3** | 23 / 26 / 22 | 27 / 40 / 20 |
| last 100 samples of a device, Zipf | 117 / 122 / 159 | 65 / 61 / 94 | **1.8** / 2.0 / **1.7** | 19 / 20 / 13 | 28 / 36 / 16 |
| full scan, 32 at once, rows | 22,345 / 22,244 / 23,481 | 9,751 / 9,112 / 10,051 | 2.3 / 2.4 / 2.3 | 92 / 96 / 91 | 190 / 192 / 228 |
| full scan, one at a time, rows | 1,481 / 1,423 / 2,045 | 491 / 555 / 551 | 3.0 / 2.6 / 3.7 | 33 / 36 / 24 | 106 / 83 / 87 |
| YCSB load | 37 / 39 / 51 | 24 / 23 / 23 | **1.6** / **1.7** / 2.2 | 71 / 49 / 37 | 121 / 110 / 120 |
| YCSB A: half updates | 109 / 107 / 117 | 25 / 26 / 39 | 4.4 / 4.1 / 3.0 | 16 / 18 / 16 | 209 / 148 / 72 |
| YCSB B: 5% updates | 134 / 164 / 176 | 63 / 68 / 62 | 2.1 / 2.4 / 2.8 | 22 / 19 / 17 | 38 / 39 / 44 |
| YCSB C: reads | 119 / 175 / 195 | 96 / 93 / 96 | **1.2** / **1.9** / 2.0 | 20 / 15 / 13 | 38 / 33 / 38 |
| YCSB D: read latest | 103 / 196 / 219 | 78 / 69 / 65 | **1.3** / 2.8 / 3.4 | 34 / 20 / 17 | 38 / 50 / 50 |
| YCSB E: short scans | 42 / 50 / 58 | 24 / 21 / 21 | **1.8** / 2.4 / 2.7 | 52 / 40 / 30 | 101 / 114 / 88 |
| YCSB F: read, then write | 39 / 72 / 82 | 38 / 34 / 35 | **1.0** / 2.1 / 2.3 | 46 / 27 / 27 | 73 / 68 / 70 |

```
# Each with --memory 8GB --ranges 240, and --system hbase for the peer.
bin/froe bench scan --with-reads --samples 100 --warm-up 8s --duration 3s     # cached: 10 million rows
bin/froe bench read --cache-ratio 10 --samples 3 --warm-up 8s --duration 3s   # 9 million rows
bin/froe bench ycsb --records 400000 --warm-up 4s --duration 3s               # 512 threads
```

- The scan of a device misses its target in five of six cases. [The journal](../decisions/read-path.md) says what bounds the scans and YCSB.
- The windows are short and noisy. The host withheld 0.6 cores on average during Froe's run 1, and 1.4 during HBase's run 2, against under 0.2 in the others. Round 3 is the least disturbed.
- Both systems were still touching their heaps for the first time, which is slow on this VM. Where the memory had been touched beforehand, both were faster, and [most ratios were lower](../decisions/read-path.md#touched-and-untouched-memory).
- HBase ran its `tuned` profile, with four connections to each server and short-circuit reads. A run of its `default` profile was abandoned after 230 s, without figures.
- Reads and short scans have 384 requests in flight. Each read is one message and one response, on a shared stream. The full scan reads the table as 256 intervals.
- The data that exceeds the block cache fits the page cache, and every replica is on the same machine. A miss that must go through a DataNode costs [about 8 times the CPU](../decisions/read-path.md).
- The YCSB binding verifies a checksum of the key and field in each value. That does not detect a stale value; the [history checker](../../docs/testing.md) does.

### Reads through Google's Java client

One run on a VM with touched memory, where `froe-client` read 525,000 rows/s, with `--google-client` ([set-up](../../docs/performance.md#set-up-of-googles-java-client)): ten connections to one server, which forwards five of six requests. The target is half of `froe-client`'s rate. Small requests miss it, because Google's client alone takes more CPU than `froe-client` and the cluster together.

| load | per second | of `froe-client` | CPU µs, cluster / client |
|---|---|---|---|
| single row, cached, uniform | 93,600 | 0.18 | 106 / 180 |
| last 100 samples of a device, uniform | 52,600 | 0.37 | 218 / 292 |
| full scan, 32 at once, rows | 10,600,000 | 0.57 | 1.1 / 1.3 |
| full scan, one at a time, rows | 960,000 | 0.57 | 1.8 / 0.9 |

### Reads beside a large row or slow scans

One run on that VM: `bin/froe bench read --memory 8GB --ranges 240 --devices 200000 --samples 2 --skew uniform --rate 20000 --large-row-mb 100 --slow-scans 120 --warm-up 9s --duration 5s`.

| another process | p50 / p99 of 20,000 small reads/s, ms |
|---|---|
| none | 0.35 / 2.1 |
| 120 table scans, each accepting ten responses a second | 0.36 / 2.0 |
| four readers of a 100 MB row, at 1.3 GB/s together | 0.40 / 4.6 |
