# Sustained write throughput

## Problem

The baseline's 1.3 to 1.7 million writes/s were measured in a window without flushes. The target includes them.

All runs: `bin/froe bench write`, an otherwise idle VM with 32 AMD EPYC cores and one disk, 6 servers, 6 DataNodes, 1,200 ranges, batches of 1,000 random rows. Each line is a single run, and every run verified all its acknowledged writes.

## What limits it

With `--set log.max-files=3 --warm-up 10s --duration 35s`, before any change:

| run | writes/s | p99 ms | observation |
|---|---|---|---|
| closed loop | 1,017,403 | 311 | 1.3 to 1.4 million/s until the first flush, then 0.5 to 0.7 million/s for 15 s |
| 1 million/s | 1,000,174 | 638 | p99 of 41 to 86 ms before the flushes; the disk went from 306 to 886 MB/s during them |
| 1 million/s, one flush thread | 740,672 | 9,202 | p99 of 143 to 194 ms during the flushes, until the throttle stopped all writes |
| the same, with a 512 MB young generation and 5 ms between syncs | 782,179 | 8,183 | no gain from either: server pauses were mostly under 30 ms in both runs |
| closed loop of 192 requests, those two settings, zstd, two flush threads | 1,264,315 | 295 | up to 1.9 million/s, and one stall of 7 s |

- **The disk is the roofline.** The log stores 80 bytes per write, but with its checksum files and syncs the disk saw about 100 per replica. An SSTable stores 78. With three replicas of both, 900 MB/s allows about 1.7 million writes/s before any compaction.
- **An even load makes all ranges flush at once,** because each has an edit in the oldest log file. That file is freed only by the last flush, so slow flushes end in a complete stall at the throttle, and fast ones fill the disk's queue.
- **The load generator paused** for up to 372 ms in its own collector, which counted as latency.
- A CPU profile of a server was flat. The largest items were memtable inserts (14%), flushes (14%), the range lookup (6%) and protobuf parsing (5%).

## Changes

- The number of flush threads follows the overdue bytes divided by the room before the throttle. The throttle moved from 1.5 to 2 times the limit, and the most threads from 4 to 8: a flush of a small file mostly waits for HDFS.
- The range lookup compares 8-byte prefixes. Its gain was not measured by itself.
- The load generator starts with a larger, touched heap.

Rejected: flushing before the limit, to stagger the ranges. It would make the backlog limit mean something else, and make recovery look faster by having less to recover. Also rejected: zstd for SSTables, which stores 66 bytes per write instead of 78 for 504 ns instead of 267. That is 7% of the disk traffic, and every uncached read would pay for it.

## Result

| run, on commit `fb96fee` | writes/s | p50 / p99 ms | CPU s per million |
|---|---|---|---|
| 1 million/s, as above | 0.98 to 1.02 million in every 5 s | 34 / 343 | 13.3 |
| closed loop, 120 s, `log.max-files=5` | about 1.11 million; 0.57 to 1.65 million in 5 s intervals | 67 / 250 | 9.4 |

At the fixed rate the p99 fell from 638 to 343 ms, but the p50 rose from 14 to 34 ms and the CPU from 11.3 to 13.3. These are single runs, on commits that differ in other ways too, so they show neither the gain nor the cost of each change. Both targets (1.5 million/s; p99 under 100 ms) are missed.

Open: the sustained run stays a third below the disk's roofline, and was not profiled. In the closed loop before the changes, the kernel took 19 to 25% of the CPUs. The next things to try are fewer, larger flush files (one file for adjacent ranges, which bounded references already allow), and a profile of the kernel time.
