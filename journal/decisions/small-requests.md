# The CPU time of small requests

## Problem

Production traffic reaches a server as 1,500 requests a second of two or three rows. The log service alone barely lowered their CPU time, because a cheaper sync became three times as many.

All figures are from four Xeon cores of a busy VM, with two servers, four DataNodes and 7,500 writes/s. The cost of the same work varied by up to a half between runs. [Performance](../../docs/performance.md#small-requests) has the comparisons with HBase.

## Figures on four cores

A cell has two alternating rounds, of a development build just before 4eb16d82 and of b8ddd782, or only the second. The production load on two servers:

```sh
# The peer: --system hbase --set hbase.client.ipc.pool.size=4. Ten values: --cells 10 --value-bytes 80
bin/froe bench write --servers 2 --datanodes 4 --memory 2GB --batch-size 5 --rate 7500 --warm-up 40s --duration 10s
```

| | Froe | 6d95c1a5 | HBase | Target |
|---|---|---|---|---|
| CPU s per million writes | 195; 172 | 320; 309 | 292; 297 | A third of HBase's: **missed** |
| Batch p50, ms | 3.7; 3.4 | 2.7; 2.4 | 7.1; 6.4 | 4 |
| Batch p99, ms | 10.8; 10.2 | 50; 12 | 19; 20 | 8: **missed** |
| Ten values: CPU s / p50 / p99 | 164 / 3.4 / 10.9 | 306 / 2.3 / 11.9 | 293 / 6.0 / 51 | CPU and p99 **missed** |
| Then with Google's client, after 30 s more | 184 / 3.6 / 8.5 | 320 / 2.2 / 9.9 | | CPU and p99 **missed** |
| One write at a time: p50, ms | 0.51 | 1.16 | 1.10 | 0.8. A third of HBase's: **missed** |

## Where the time goes

CPU µs for each write, from the scheduler's counters of each thread. Each column is one run.

| | syncs 1 ms apart, after 45 s | now, after 40 s | now, ten values, after 110 s |
|---|---|---|---|
| replicas of the log | 78 | 46 | 48 |
| sending syncs, and their timer | 41 | 18 | 19 |
| reading, applying and answering requests | 40 | 29 | 32 |
| JIT compilers of all processes | 40 | about 50 | 25 |
| periodic work and standbys | 49 | about 43 | 43 |
| total | 248 | 186 | 168 |
| context switches for each write | 4.9 | 2.2 | 2.0 |

Applying a row takes about 7 µs of that. The rest is paid for each wake-up: the threads of the write path ran 30 to 70 µs for each context switch, in flat profiles.

## Changes

| change | gain by itself |
|---|---|
| Syncs 3 ms apart instead of 1 ms | 55 µs, the first two rows. The p50 rose from 1.7 to 3.7 ms, which is the target's limit |
| One thread reads all small writes, once for each sync | 11 µs, and two thirds of those threads' context switches |
| No spacing for callers that all wait for the log | see below |
| 12 small batches in flight to a server instead of 4 | not measured. About six are unanswered within one interval, and one that queues can miss a sync |
| A port probe no longer starts an HTTP/2 handshake | 1% of a server's samples and 3% of a coordinator's were in accepting them; not measured |
| AddToCell travels as compact cells | parsing was 6% of a server's samples for 50 rollup rows; not measured |
| A standby expands the edits of one row by column before it sorts them | that sort was 3% for day rows; not measured |

A write cannot be acknowledged before the next sync starts, so reading it earlier gains nothing. But a thread can skip its polls only if it has no reads, and saves wake-ups only if it has the connections of many clients. gRPC binds a connection to its thread at the handshake, hence the byte before it.

## Rejected

- **Pausing each connection,** or coalescing more in the client, helps only one heavy client, as in the benchmark. Production has many light ones.
- **The log's connections on the same thread** would save about two of six wake-ups for each sync. A flood of requests would then delay acknowledgments, and make DataNodes look slow.
- **A controller for the interval,** which kept a sixth of the requests in its last quarter. It followed the slow syncs: 16 callers had a p50 of 3.1 ms with syncs of 1.2 ms. Switching the delay off gave 1.4 ms with syncs of 0.4 ms, in another run.
- **Higher compile thresholds.** Code that runs 300 times a second is compiled 15 to 50 s after the start, and periodic work later still, so the benchmark's window is full of compilation. That ends by itself.
- **Longer periods of idle work.** No task takes over 1% of a core. Each period bounds the detection of a fault or of an old disk.

## Bounds

**Production load.** A third of HBase's CPU time is about 100 µs here. A p50 of 4 ms allows no fewer than 333 syncs a second, and four replicas of those take 64 µs for each write. Requests add 29, and each host's periodic work about 20. The control processes add about 20, which 400 servers would share.

**Google's client.** Each batch is a call of its own, on a connection that may also carry reads, so its polls are not deferred. The network threads took 68 µs for each write, and the second hop 13.

**Large values.** [Mixed sizes](mixed-sizes.md#values-of-8-bytes-to-1-mb) has the profile.

**Collector pauses** were not changed. They took 19 to 83 ms with large values on these cores.

## The pacing of syncs

| Situation | The next sync starts |
|---|---|
| The log is idle, or has one caller | At once |
| A quarter of the recent syncs had concurrent callers | `log.busy-sync-interval` after the last start; sooner with a smaller share |
| All callers wait for the log: none of the last 32 arrived in the last quarter of an interval | At once, for the next second |
| A sync is in flight | No sooner than 1 ms, and half a typical sync, after its start |

`froe-client` and forwarding servers send small writes on a connection that starts with the byte `0xF5`, before TLS or
HTTP/2. One thread of the server reads all such connections. While the whole interval applies, it polls them only just
before each sync, which delays no acknowledgment. One interval in 32 is polled continuously, to sample the arrivals.
A client whose request has queued 5 ms for that thread is told so, and uses an ordinary connection for 500 ms.
