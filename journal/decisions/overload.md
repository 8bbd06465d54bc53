# Overload

## Problem

Every queue had a bound, and an earlier benchmark run had survived an open loop. The first test on real processes with small heaps, `OverloadIT`, killed both of its servers within seconds, in three different ways.

## Causes

| failure | cause | fix |
|---|---|---|
| Direct memory ran out | HTTP/2 interleaves the frames of all calls on a connection. With 2,600 batches in flight, the server held a part of each before any was complete, and only a complete request reaches a bounded queue | `PartialRequestLimiter` refuses incomplete calls above a budget |
| The heap ran out | With its header, a memtable chunk of 256 KB fits only three times in a G1 region of 1 MB, the size for heaps up to 2 GB. Memtables took a third more than they counted. Each flush could also hold 32 HDFS packets of 1 MB | Chunks are 16 bytes shorter, and the packet size follows the heap |
| The heap ran out again, in one of the next two runs | The budgets are fractions, but classes, flush buffers and the read-ahead of compactions are fixed. We inferred this from the sizes, without a heap dump | The memtable fractions apply to the heap without `flush.reserved-memory` |
| The heap ran out on an idle, faster machine | Each compaction input held 2 MB of read-ahead. We also blamed a client's 48 RPCs; see the audit below | The read-ahead is limited to 1/2048 of the heap |

## Audit of the heap

The last fix rested on inference, so we dumped the live heap of 256 MB servers under `bench write --servers 2 --datanodes 3 --memory 256MB --ranges 12 --value-bytes 1000 --random-percent 100 --batch-size 200 --concurrency 600 --set log.file-size=8MB`. The failure itself did not recur, in that load or in one run of `OverloadIT`.

| commit | live heap in each dump, MB | read-ahead in the largest, MB | values of waiting requests in it, MB |
|---|---|---|---|
| before the fix (`dba4e5e^`), 48 RPCs | 89, 136, 185 | 32 for 16 input files | 7.3 |
| after it, 16 RPCs | 115, 115 | no longer among the large items | 5.4 |

A 2 MB array takes three G1 regions, and two compactions may have 100 inputs each, so the read-ahead alone could exceed the heap. The number of RPCs hardly matters: the server bounds waiting requests by bytes.

Reading the code then showed three things that no budget counted:

| what | worst case | fix |
|---|---|---|
| A call kept its completed entries while one was held or queued | With one of 400 servers down, a forwarding server held 400 times its hold budget | `WriteCall` drops each completed entry |
| Waiting requests counted their serialized size, or a constant per row | About 200 bytes of objects per mutation, whatever its size | `HeapSizes` counts mutations |
| A parsed request stayed reachable during its log sync | About three times the log's buffer, for telemetry rows | `BatchWriter` does not retain it |

What remains: the budgets of memtables (0.65), block cache (0.15), tokens (0.05), forwarding, holding, waiting, scans and the log's buffer add up to about the whole heap, and a split worker adds 0.1. Each is a limit for a different situation, and no test fills all at once. A request is parsed before it is counted, so one of 256 MB needs a heap of several gigabytes.

## The statuses that `OverloadIT` accepts

Its author added a second accepted status after a failure. A review by another author found the test as strict as before. The status is the `UNAVAILABLE` with which `PartialRequestLimiter` ends a whole call, which clients retry. The test's own client relabels it `UNKNOWN`, because it cannot tell it from a broken connection. The test still requires that no such row is stored, and now also that the message says "was not executed".

## Options for incomplete requests

These were weighed by reasoning; only the last was built. The next section changes its order.

| option | objection |
|---|---|
| Limit the calls on a connection | It bounds calls, not bytes: 100 batches of 20 MB on each of ten connections. And requests that are held for a recovering range would use up the calls of healthy ones |
| Delay reading a call until it is admitted | gRPC refills the connection's window by itself, so each call still buffers up to its own 8 MB |
| Refuse new calls while memory is short | The headers of all calls arrive before their data |
| **Refuse the call that has been silent longest** | The bytes that it had sent are wasted. A stalled client is the first to lose its memory, and the oldest call is exempt so that a very large request completes |

## Frames retain their buffers

`OverloadIT` later failed again, with all 256 MB of direct memory in use under a limit of 25 MB. gRPC keeps each frame as a slice of the buffer in which it arrived, so one counted frame of 16 KB retains 64 KB to over 1 MB, mostly the bytes of calls that were already refused. A call's first frame was not counted at all.

The limiter now counts first frames, and refuses all calls but the oldest while the JVM's direct memory exceeds a quarter of the heap plus 128 MB. Copying each frame would remove the cause, but needs gRPC's internal API.

To reproduce it, a bare transport served about 3,500 calls of 200 KB in 8 s to a client that repeated each refused call at once. Single runs, several side by side; each cell has the peak direct memory and the completed calls:

| heap, calls in flight | before | with the memory check | also refusing the newest call first |
|---|---|---|---|
| 256 MB, 300 | 109 MB; 3,474 | | 119 MB; 2,234 |
| 256 MB, 1,000 | exhausted; 22 | 195 MB; 22 | 195 MB; 241 |
| 256 MB, 2,600 | exhausted; 124 | 193 MB; 2 | 189 MB; 154 |
| 256 MB, 20,000 | exhausted; 0 | 173 MB; 0 | 111 MB; 0 |
| 2 GB, 1,000 | 385 MB; 3,517 | | 389 MB; 3,496 |
| 2 GB, 2,600 | 1,035 MB; 2,368 | | 641 MB; 868 |
| 2 GB, 8,000 | 2,025 MB; 169 | | 641 MB; 145 |

With frames in rotation, the call that has been silent longest is the next to continue, so that order let almost none complete. Now the newest goes first, unless one has been silent for 5 s. That costs some throughput just above the limit. Far above it, a client without backoff still gets few calls through, because refused bytes fill its connection. Only a limit on the calls of a connection would prevent that.

## Result

[The figures of 0.1.0](../measurements/figures-0.1.0-one-machine.md#overload) have the last run. Three runs reached 80 to 127% of the closed-loop rate, on a machine whose load varied. An earlier run at a load average near 100 reached only half through the Bigtable API, where one thread receives and refuses everything on a connection.
