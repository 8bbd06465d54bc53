# Overload

## Problem

Every queue had a bound, and an earlier benchmark run had survived an open loop. The first test on real processes with small heaps, `OverloadIT`, killed both of its servers within seconds, in three different ways.

## Causes

| failure | cause | fix |
|---|---|---|
| Direct memory ran out | HTTP/2 interleaves the frames of all calls on a connection. With 2,600 batches in flight, the server held a part of each before any was complete, and only a complete request reaches a bounded queue | `PartialRequestLimiter` refuses incomplete calls above a budget |
| The heap ran out | With its header, a memtable chunk of 256 KB fits only three times in a G1 region of 1 MB, the size for heaps up to 2 GB. Memtables took a third more than they counted. Each flush could also hold 32 HDFS packets of 1 MB | Chunks are 16 bytes shorter, and the packet size follows the heap |
| The heap ran out again, in one of the next two runs | The budgets are fractions, but classes, flush buffers and the read-ahead of compactions are fixed. We inferred this from the sizes, without a heap dump | The memtable fractions apply to the heap without `flush.reserved-memory` |
| The heap ran out on an idle, faster machine | Not confirmed by a heap dump. Each compaction input could hold 2 MB of read-ahead, and a client 48 RPCs | The read-ahead is limited to 1/2048 of the heap, and `client.max-concurrent-batches` is 16 again |

## Options for incomplete requests

These were weighed by reasoning; only the last was built.

| option | objection |
|---|---|
| Limit the calls on a connection | It bounds calls, not bytes: 100 batches of 20 MB on each of ten connections. And requests that are held for a recovering range would use up the calls of healthy ones |
| Delay reading a call until it is admitted | gRPC refills the connection's window by itself, so each call still buffers up to its own 8 MB |
| Refuse new calls while memory is short | The headers of all calls arrive before their data |
| **Refuse the call that has been silent longest** | The bytes that it had sent are wasted. A stalled client is the first to lose its memory, and the oldest call is exempt so that a very large request completes |

## Result

[Performance](../docs/performance.md#overload) has the figures: 80 to 127% of the closed-loop rate, on a machine whose load varied. An earlier run at a load average near 100 reached only half through the Bigtable API, where one thread receives and refuses everything on a connection.
