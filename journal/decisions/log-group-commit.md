# Group commit, log pipeline and codec

## Problem

A sync costs about 3 ms of HDFS CPU whatever its size: at 300,000 records/s, six logs made 1,460 syncs/s and HDFS used 17.5 CPU s per million records. The policy decides latency and that cost.

## Alternatives

`bin/froe bench log --rate 1000000 --warmup 6s --duration 5s --set ...`, three alternating runs each, on a shared machine at load average 50-114. Only CPU and bytes are comparable; latency there is noise, and so is the sync rate, which drives HDFS's CPU.

| Variant | Stored bytes per record | Writer CPU s per million | HDFS CPU s per million | Syncs/s |
|---|---|---|---|---|
| Default: sync at once, LZ4, 128 KB batches, 64 KB packets | 72.4-73.1 | 1.27-1.44 | 3.24-4.23 | 876-1,376 |
| At most one sync per 10 ms | 72.6-72.9 | 1.24-1.47 | 2.83-3.22 | 440-584 |
| No compression | 142.0-142.3 | 1.56-1.59 | 2.96-3.90 | 604-924 |
| Zstandard level 1 | 71.2-71.6 | 1.58-1.73 | 3.72-4.20 | 964-1,370 |
| 1 MB HDFS packets | 72.8-73.0 | 1.45-2.05 | 3.30-4.68 | 714-1,450 |
| 4 MB batches, so nothing is compressed during a sync | 72.2-73.0 | 1.48-1.69 | 3.28-3.90 | 826-1,251 |

The minimum interval again, on an idle machine at 1.5 million records/s, three runs each:

| Policy | Syncs/s | p50 ms | p99 ms | HDFS CPU s per million |
|---|---|---|---|---|
| Sync at once | 1,363, 1,394, 1,605 | 6.8, 6.6, 5.8 | 15.9, 16.0, 13.7 | 2.65, 2.63, 2.43 |
| 10 ms | 579, 587, 587 | 11.6, 9.3, 9.5 | 24.6, 18.4, 18.0 | 3.00, 1.80, 1.81 |

The first 10 ms run was the first in that machine, and we do not know why it cost more. In a closed loop the logs carried 3.3 to 4.4 million records/s, which is 710 to 960 MB/s over three replicas on a disk that syncs about 1,060 MB/s.

## Choices

- **Sync at once.** A minimum interval saves HDFS CPU, but delays every write, and a closed-loop client loses throughput in proportion. It stays as `log.min-sync-interval`, off by default.
- **LZ4.** It halves the bytes on disk and lowers the writer's CPU, because HDFS's client copies and checksums half as much. Zstandard saved 2% more for a fifth more writer CPU: the other half of a record is random. It worked in `ee8b141` and was removed in `9003286`. That figure was misleading: on real edit records, whose headers are not constant, it saves [15%](write-throughput.md). It is back as `log.codec=zstd`, off by default because a recovery decodes it at half the speed.
- **64 KB packets.** 1 MB packets help data files, but a log sync rarely fills one, and they showed no gain.
- **One sync outstanding.** See the next section.
- **Compression during the previous sync** is kept, though its gain is within the noise here. It matters only when more than 128 KB arrives per sync.

## Overlapping syncs

A write waits for the running sync and then for its own, so we built a pipeline that starts a second sync while the first is outstanding (`64f7760`, removed in `b36f7c1`). It passed the log's random fault tests. `bin/froe bench write` with `log.codec=zstd`, three runs each on an idle VM; the first pair had other heap, connection and RPC limits than the rest:

| load | one outstanding | two outstanding |
|---|---|---|
| 512 single-row callers, writes/s | 56,700; 54,600; 64,800 | 67,800; 67,000; 65,700 |
| the same, CPU s per million | 147; 156; 120 | 138; 180; 169 |
| the same, p99 ms | 16.6; 13.8; 10.3 | 15.1; 15.5; 13.5 |
| batches at 1 million/s, p50 ms | 20; 24; 15 | 14; 23; 17 |
| the same, p99 ms | 110; 102; 93 | 36; 85; 105 |
| 8,192 single-row callers, writes/s (first pair) | 339,000 | 372,000 |
| batches in one range, million writes/s (first pair) | 3.90 | 3.63 |

A fixed number of single-row callers gains 14% on average, for 15% more CPU per write and no better p99. Batches gain nothing beyond the noise. A DataNode fsyncs one stream serially, so a second sync hides only the transfer, and the mean sync grew from 3.9-4.7 to 4.9-5.2 ms.

We removed it although it raises that one rate. It loses on writes per CPU second, and it has a cost in safety that no switch should offer: in the study before the project, lease recovery of a live writer closed 7 of 100 files with a single replica when four syncs were outstanding, against 1 of 740 with one.

## The two fsyncs of a replica

A DataNode fsyncs a block's checksum file and then its data file. A C program that does the same for three replicas of each log, on an idle VM, took these ms per sync:

| logs, bytes per sync | one after the other | concurrently | data file only |
|---|---|---|---|
| 1, 512 B | 0.72 | 0.55 | 0.49 |
| 6, 4 KB | 1.84 | 1.48 | 1.15 |
| 6, 128 KB | 2.90 | 2.36 | 1.88 |
| 6, 1 MB | 7.33 | 7.11 | 6.06 |

Froe's DataNode now runs them concurrently. In single runs on one VM, that took a lone write's p50 from 2.22 and 2.54 ms to 1.72 ms, and 512 single-row callers from 67,200 and 65,700 to 71,400 writes/s; that run also had other collector settings. Skipping the checksum file is not safe: after a power loss, HDFS cuts a replica to the length that its checksums cover.

## Reading

Reading a log replica on the same machine straight from its block file, under the log's own checksums, cost 0.14 and 0.21 CPU s per million records, against 0.47 twice through the DataNode (reader and HDFS together, same shared machine).
