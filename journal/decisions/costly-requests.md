# Costly requests beside ordinary ones

## Problem

After [the memory plan](memory-plan.md), `froe stress` still got a server fenced in 2 of 8 runs, `StressIT` failed once in CI without details, and an ordinary client's p99 rose about 100 times.

## Five ways to lose a server

| fault | how it was found | fix |
|---|---|---|
| Network threads ran first attempts for seconds, and heartbeats shared them. Netty also runs queued tasks for a second before it polls | Thread dumps; fenced as `process-hung` within 60 s with seed 4 | A connection, a thread and a timer for control traffic. A time slice for each network thread and poll |
| `StressIT`: out of heap at 256 MB | 16 runs on two cores passed. On 32 cores, 2 of 7 failed. The heap dump had 28 pages of 2 to 7 MB that no budget counted | A retried list no longer retains finished results. A row stays reserved until its page is counted elsewhere. The scan threads follow the plan |
| Out of heap at 1 GB with 431 MB live | A heap dump: 65 values of 518 KB each pinned a region, and no gap fitted 50 MB | Regions of 8 MB. A value that is still immovable counts for a gap |
| One write of 200 MiB was fenced as `log-stalled` | Reproduction C4 at 12 GB: its record took over 7 s to sync | The stall time excludes two transfers of an oversized record |
| Fenced as `slow-responses` at equal CPU use | Chaos on three cores of a machine with a load average of 54 to 87 | A server reports costly work, which counts as four times the median load |

We had assumed that the CI failure was the known fence. It needed many cores, because each of 32 scan threads could hold one uncounted row.

The time slice is per poll, not a share of the time: a share would move cheap work to the pools whenever a server is saturated. An attempt of up to 256 steps never reads it, so point reads pay nothing.

A ping is still answered by a thread that also serves clients. A port of its own would change every deployment's firewall, and an accepted connection does not show what it will carry.

## The ordinary client

`froe stress --seed 4 --clients 6`, 60 to 80 s, one run each. Three servers of 1 GB, HDFS and the ordinary client had six cores of a VM, and the extreme clients the other two. Alone, the p99 was 9 to 29 ms for writes and 2 to 5 ms for reads.

| build | write p90, p99 (ms) | read p90, p99 (ms) | safepoints of a server | extreme requests that succeeded |
|---|---|---|---|---|
| Before; a server was fenced | p99 7,655 | p99 4,337 | 8-10 s | 61 |
| Control thread and time slices | 878, 2,634 | 423, 1,320 | 11-13 s | 72 |
| A: also the memory fixes, and cached lengths of large blocks | 309, 816 | 127, 578 | 15-17 s | 126 |
| A, with scans and large requests at nice 10 | 175, 682 | 19, 247 | 10-15 s | 109 |
| The same, and all pooled reads over 16 KB limited to 25% of the heap a second | 172, 1,374 | 33, 261 | 9-11 s | 167 |
| The same at 3% | 14, 104 | 1.4, 12 | 1-2 s | 69 |
| B: A, with nice 10 only for queued scans and large requests, and an allowance for small writes | 285, 1,105 | 76, 433 | 16-17 s | 132 |
| B, with a pause target of 10 ms and two collector threads | 200, 2,811 | 55, 851 | 18-23 s | 126 |
| **B, and only very large work and floods of scans limited to 3%** | 12, 170 | 1.9, 32 | 1-2 s | 81 |
| The same at 1% | 12, 178 | 1.8, 36 | 1 s | 49 |

So the load generator was not the cause. The servers were paused for a sixth of the time, which no scheduling of threads hides; only a limit on the rate of allocation does. The broader limit was faster for the ordinary client, but would also throttle a plain export, so we kept the narrow one. It is strict only while several tables use a server, and one request postpones the next by at most 4 s.

The target of three times is still missed on this set-up, and a lower rate does not help. We infer that the rest is single events: a log record of 50 MB that all later writes wait for, a collection of 100 to 200 ms, and the start of a flood. Removing the first needs values that are logged in chunks, which changes the log's format.

**Nice 10 was removed again.** Every safepoint waits for those threads. On one core with eight busy processes, a safepoint took up to 237 ms with three such threads and 64 ms at the normal priority. In the starved chaos run above, a second server stopped for 2.9 s and was fenced as hung; that the priority caused it is a guess.

## Reproductions after the fixes

On an 8-core VM, once each.

| heap | result |
|---|---|
| 1 GB, three servers, with the larger regions but before the last two fixes above | C1 to C12 pass. C2's values of 100 MiB are refused with `maxRequestBytes`, and ten of 50 MiB pass. After 10 million additions a counter reads in 0.249 ms, and a cold one in 0.235 |
| 12 GB, two servers | C1 with 5.7 GB in each server's memtables, C2 with 24 values, C4 with 12 filters or 200 MiB, and C5 with 15 million mutations pass |
| 12 GB, C6 | One server passes with 48,000 stalled scans, at 15.4 GB resident. With two, the kernel killed one: the VM has 32 GB |

Chaos with both memory faults passed once on that VM. Its repetition on three starved cores lost no server to the extreme requests, and reached our time limit of 5 minutes during the next fault.

## Cached point reads: open

`bench read --servers 2 --datanodes 3 --ranges 40 --memory 6GB --devices 150000 --warm-up 25s --skew uniform`, alternately on that VM, in 1,000 rows/s:

| | 1 | 2 | 3 | 4, profiled |
|---|---|---|---|---|
| 0.1.0 | 195 | 202 | 211 | 203 |
| now | 181 | 205 | 191 | 192 |

Two earlier pairs with a warm-up of 15 s had shown a gain of 4 and 15%, and we wrongly took the regression as gone. In the profile, reading the page costs the same for each row in both. The servers have 5% more samples, and `MethodMetrics`, the histogram of each request, has 4% of all. The cost is contention on one bucket's counter: Micrometer's timer takes 0.1 µs from one thread, and 0.5 to 0.9 µs from four, also with a single time window. A histogram with striped counters, as Prometheus's own client has, is the next thing to try.

## Other bugs found

- Each seek to a block with one large value read and decoded 448 KB to learn its length again: two thirds of all allocations.
- A gzip request was inflated on its network thread. gRPC cannot detach such a stream, and its wrapper ignores `mark`, our first signal; `DetachableGzip` detaches the compressed bytes inside the decompressor.
- A cancelled read returned its reservation while its rows stayed in the queue.
- One large write could exceed the memtables' limit alone, and 2.5% of the ordinary writes then waited for up to 1 s.
- The peers' port probes advanced Netty's rotation, so busy connections shared a thread by chance.
- By reading: without privileges, a thread that a background thread starts keeps nice 10.
- A client that was closed during a poll leaked a channel.
