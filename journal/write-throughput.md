# Sustained write throughput

## Problem

The baseline's 1.3 to 1.7 million writes/s were measured in a window without flushes. The target includes them.

All runs: `bin/froe bench write`, an otherwise idle VM with 32 AMD EPYC cores and one disk, 6 servers, 6 DataNodes, 1,200 ranges, batches of 1,000 random rows. Each line is a single run, and every run verified all its acknowledged writes.

## First round: what limits it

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

## First round: changes

- The number of flush threads follows the overdue bytes divided by the room before the throttle. The throttle moved from 1.5 to 2 times the limit, and the most threads from 4 to 8: a flush of a small file mostly waits for HDFS.
- The range lookup compares 8-byte prefixes. Its gain was not measured by itself.
- The load generator starts with a larger, touched heap.

Rejected: flushing before the limit, to stagger the ranges. It would make the backlog limit mean something else, and make recovery look faster by having less to recover. Also rejected: zstd for SSTables, which stores 66 bytes per write instead of 78 for 504 ns instead of 267. That is 7% of the disk traffic, and every uncached read would pay for it.

## First round: result

| run, on commit `fb96fee` | writes/s | p50 / p99 ms | CPU s per million |
|---|---|---|---|
| 1 million/s, as above | 0.98 to 1.02 million in every 5 s | 34 / 343 | 13.3 |
| closed loop, 120 s, `log.max-files=5` | about 1.11 million; 0.57 to 1.65 million in 5 s intervals | 67 / 250 | 9.4 |

At the fixed rate the p99 fell from 638 to 343 ms, but the p50 rose from 14 to 34 ms and the CPU from 11.3 to 13.3. These are single runs, on commits that differ in other ways too, so they show neither the gain nor the cost of each change. Both targets (1.5 million/s; p99 under 100 ms) are missed.

## Second round

Each figure is a single run on an idle VM, unless it says otherwise. Different calls got different VMs, whose rates differ by 25%, so only rows of one table compare. The runs used `log.max-files=3` and 1 million writes/s.

### Flushes came in bursts

The thread count was the wrong control: two threads still flushed about nine times as fast as the log grew. `FlushPacer` gives credit for flushed bytes per appended byte instead. The first round needs a ratio of 1 / ln(1.8) = 1.7, because the ranges grow while they wait; after it they are staggered, and 1.2 brings the backlog back to the limit. Files are synced every 4 MB, and merges are paced too.

**By itself that gained nothing:** p50 56 ms, p99 405 ms, on a VM whose host was busy.

### DataNodes paused

Their GC logs, on a loaded machine, showed the serial collector stopping each DataNode for 50 to 250 ms every second or two, from the first flush on. A DataNode keeps the packet buffer of each file for seconds after it is closed (48 MB of them in one profile), so every buffer was promoted. Each batch waits for all six logs, and so for every DataNode.

| DataNode JVM, side by side on a loaded machine | pauses in the last 12 s |
|---|---|
| serial, growing heap | 9 young of 4 to 63 ms, and 5 full of 51 to 89 ms |
| serial, fixed heap | 2 young of 374 and 435 ms, which touched new memory, and 1 full of 76 ms |
| **G1** | 1 of 26 ms |

With G1 and packets of 256 KB instead of 1 MB, which were not timed separately, the DataNodes' longest pause was 32 ms, and:

| variant | p50 / p99 ms | p99 in the last two 5 s | CPU s per million | one row at a time, p50 ms | 512 single rows in flight |
|---|---|---|---|---|---|
| one connection to each server | 21 / 165 | 77, 85 | 12.9 | 2.22 | 67,200/s |
| up to four | 22 / 153 | 64, 60 | 13.8 | 2.54 | 65,700/s |
| up to four; a pause goal of 25 ms and tenuring after one collection; concurrent fsyncs | 20 / 155 | 59, 48 | 14.5 | 1.72 | 71,400/s |

- The p99 of the whole run comes from the 5 s with the first flush (about 230 ms), presumably class loading and compilation in all processes at once.
- **Several connections** (`b677df5`, removed in `ae6ff68`). One thread applies a connection's writes, so we expected a queue there. The disk limits first.
- **A pause goal of 25 ms** cut the servers' longest pause from 80 to 57 ms, for 19% more time in pauses. Not adopted: recovery was tuned with 100 ms.
- **Concurrent fsyncs** are in [the log's journal](log-group-commit.md).
- `client.max-concurrent-batches` went from 16 to 48, because a client at this rate has about 20 RPCs in flight to each server. With that, one connection and gradual deletion, another VM had a p99 of 44 to 64 ms in six consecutive intervals. It was not timed by itself.

### The disk slows after 20 GB

Closed loops fell to 0.7 to 1.0 million writes/s for 15 s at a time, with idle CPUs.

**Wrong guess: deletions.** The slow intervals coincided with the deletion of logs, the disk is mounted with `discard`, and it spent 0.35 to 0.6 s of each second on discards. Deleting a file of 100 MB takes about 30 ms in a few requests, against 0.5 to 1.4 ms for each step of 2 MB, so `GradualDeleter` truncates deleted block files in steps. The slow intervals stayed, and the first came before any deletion. Discards had looked slow because they waited in the same queue. The deleter is kept, since a round of flushes frees about 90 replicas at once, but its gain is unmeasured; `datanode.deletion-period=0` turns it off.

**The cause.** A C program with 18 threads that append 1 MB and fsync, on a VM of the same type that other jobs shared, wrote these MB/s in successive 2 s:

```
1578 1470 814 832 831 926 871 890 1169 881 889 1137 538 355 365 384 756
```

The "1.06 GB/s synced" of the first round's roofline is a burst rate, presumably the host's cache. In the benchmark the disk alternates in the same way, between 750 to 1,075 MB/s with writes of 1 ms, and 390 to 490 MB/s with writes of 11 to 33 ms. It averaged 600 MB/s in a run that reached 1.25 million writes/s, and 680 MB/s in one of 100 s that reached 1.38 million. The cluster used 11 to 14 of 32 cores.

So only fewer bytes can raise the rate. 1.5 million writes/s need about 750 MB/s, and 1 million need 500, which is above the disk's floor: that is why the p99 holds only until the disk slows. Bytes per write and replica, for records and entries built by the real encoders (CPU ns on a loaded machine):

| codec | log: bytes, encode, decode | SSTable: bytes, encode, decode |
|---|---|---|
| none | 165 | 144 |
| **LZ4** | 81.5, 405, 47 | 73.6, 218, 15 |
| LZ4 HC, level 3 | 77.9, 2,215, 26 | 72.5, 834, 12 |
| LZ4 HC, level 9 | 77.2, 4,714, 41 | 71.0, 1,790, 18 |
| Zstandard 1 | 69.1, 463, 99 | 64.0, 475, 139 |
| Zstandard 3 | 70.3, 940, 129 | 64.1, 679, 120 |

About 60 bytes of each are random. Zstandard for both would save 14%, which by estimate gives 1.45 to 1.6 million writes/s on these disks, and does not bring 1 million/s with its syncs under the floor. It doubles the cost of decoding a log in a recovery, and adds half to a cache miss. Heal time and reads matter on every cluster, and one disk for 18 replica streams is peculiar to the benchmark, so both stay switches.

### Single rows

A write waits for the running sync and then for its own. With six logs on one disk that takes 6 to 7 ms in both Froe and HBase, which holds 512 callers to 60,000 to 80,000 writes/s. The rate follows the calls in flight: 80,000, 212,000 and 353,000/s for 512, 2,048 and 8,192 in one run. The bare fsyncs of six logs take 1.5 ms, which would allow 230,000/s for 512 callers if nothing else took any time.

In the final comparison Froe reached 2.5 to 2.7 times HBase with 8,192 in flight, short of 3. That load was not profiled. Sending single rows as messages on a shared stream, as reads are, is the next thing to try.
