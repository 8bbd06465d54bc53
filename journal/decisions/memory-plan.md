# One memory plan

## Problem

Thirteen fractions of the heap added up to 115%, and several users of memory had none: parsing, filters, gRPC's unsent responses, the inputs of a compaction, and the buffers of a replay. At 1 GB, killing one loaded server made both survivors run out of memory, in 5 of 5 runs.

## Options

These were compared by arithmetic; only the last was built.

| option | outcome |
|---|---|
| Fixed shares that add up to 85% | At 1 GB, room for one stored value of 100 MiB and for a replay leaves 280 MB for memtables, against 580. At 12 GB the target backlog of 6 GB would not fit |
| One counter for the whole heap | A flush, a replay or a small write can find it full, with nothing that may run to empty it |
| **A guarantee for each budget, and a pool to borrow from** | The maxima stay as they were, and only their sum is limited |

A budget is one atomic counter, and a second one is touched only above the guarantee. Point reads and small writes use neither, except as before when a memtable grows by a chunk. The cache is resized whenever a budget crosses 1/256 of the pool: a timer would lag a replay by 100 MB.

Three rules came from looking for deadlocks:

- A refused reservation is remembered for 10 s and lowers the flush threshold. Otherwise full memtables, which flush only at their own threshold, would keep a large row out for good. Replays spill for it if flushes cannot suffice.
- Nothing waits while it holds the same budget. A read drops its row, waits for twice what it lacked, and starts again.
- A finished run moves from the replays' budget to the memtables', which frees the replays' guarantee for the next range. With 200 ranges that passes any limit, so a run spills if the pool is exhausted.

## Large values

A merge held the current block of each input, so eight files with a value of 100 MiB each could not be compacted.

| option | outcome |
|---|---|
| Reserve the largest block of each input | A read merges up to 100 files, so the write limit would be a hundredth of the budget |
| A new format with separate values | Does nothing for stored files |
| **Take the key from the index, and load the value when a read selects it** | Works on every stored file |

The index does not say whether a block has one entry. The first four bytes of its content do, and can be decoded from the start of any codec's output. The key-only entry keeps its full length, so code that forgets the deferred value fails with an exception and cannot store an empty one. A compaction copies the stored bytes, after a pass that finds an intact replica. A flush streams the value, because it must not wait for memory that only flushes free.

## Requests and responses

- Two bytes on the wire become up to 144 of objects, and an unknown field 400. A pass over the wire format counts them before the parser runs. It also counts the row key once for each mutation: a request of 1 MB can store 400 MB.
- Closing a call frees nothing in gRPC, and `ServerCall` has no reset. Cancelling the call's context with a timeout resets the stream. Casting `Context.current()` for that failed, since gRPC attaches a surrogate; a stream tracer supplies a cancellable parent.

## Fragmentation

Budgets that fit were not enough. Under `froe stress` at 1 GB, a server ran out of memory with 581 MB live after a full collection: G1 on Java 17 does not move an array of half a region or more, and no gap was large enough.

| step | result |
|---|---|
| Such blocks are no longer cached, and a memtable counts whole regions. A value of 530 KB had taken twice what it counted | Not sufficient: all three servers exited in the next run, with 692 to 826 MB live |
| Requests and large rows cost the pool 4/3, so that together they take at most 45% of the planned heap, not 60%. A reader no longer refers to a finished page | One run of 150 s with the same seed: no exit, and at most 476 MB live after a full collection. The two changes were not measured apart |

The complete fix is to hold a large value in chunks from the parser to the SSTable, which was not built.

A later attempt to exceed the margins failed. At 99252db2, one server of 1 GB got writes of 51 MiB from three clients, and of 4 to 12 MiB from 22 or 30 more, beside small writes and reads. In two runs of 150 s it applied 108 of the largest and 2,466 of the medium ones, without a full collection.

Direct memory stayed at 710 MB after a run. Netty's leak detection found nothing, and we blamed buffers in its thread caches, each of which keeps a chunk. With a trim each second, a shorter run ended at 350 MB. On heaps of 256 MB, `StressIT` then exhausted the JVM's default limit, which equals the heap, and lost a server: the pools alone take over 100 MB on 32 cores. The limit is now the heap plus 512 MB.

## Bugs found on the way

| bug | found by |
|---|---|
| A scan kept every answered page in its list of pending futures, also those that it had dropped for lack of memory, and each queued read kept a 64 KB buffer. Two of three servers exited | The first run of `froe stress`. We inferred both causes by reading, and the exits stopped |
| A read that was cancelled while it waited for the read lease never returned its bytes: a cancelled `handle` stage does not run. In time every read of an idle server would have been refused | A gauge that was not 0 after that run |
| Each cancelled call with unsent bytes logged a stack trace on a network thread: 9,080 in 50 s | The same |
| Each of 24 fetching threads of a replay could hold four copies of a large record, and a standby's sort could expand long keys 300 times | Reading |
| The client merged valid writes into a batch that a small server refused as a whole | Random simulation runs |
| One large write filled the forwarding buffer alone, and small ones were refused meanwhile | Reading |
| The test of stream resets waited for a status that a client delivers only after it has asked for the preceding bytes | A run on a quiet machine |

## Longer stress runs (`b96c9835`)

Each run had three servers of 1 GB, HDFS and `froe stress --clients 6` on one saturated 8-core VM. No server ran out of memory, and the ordinary client got no error.

| Collector | Runs | Runs with a fenced server | Ordinary write p99, alone; beside | Longest safepoint |
|---|---|---|---|---|
| G1, seeds 2 to 7, 7 minutes | 6 | 1 (seed 4) | 9-15; 860-1,240 ms | |
| G1, seeds 4 and 5, 4 minutes | 2 | 1 (seed 4) | 6-12; 1,400-3,500 ms | 0.35 s |
| Shenandoah, the same | 2 | 2 | 10-14; 2,100-6,500 ms | 0.60 s |
| ZGC, the same | 2 | 1 (seed 4) | 8-14; 3,200-20,000 ms | 0.14 s |

The one verdict that was read was `process-hung`: no answer to pings for 2.7 s. The guess was full collections, and it was wrong, as ZGC shows.

Thread dumps of another run with seed 4, which had pings of 576 ms but no fence, show the network threads busy for seconds on end. They build pages for streamed point reads (`SharedStreamHandler.onNext` to `ChunkWriter.growBuffer`), parse forwarded pages, and write them out. `RequestScheduler` bounds each first attempt, but not their sum: one socket read can hold thousands of small requests for large rows, and pings share those threads. The likely fix is a budget of bytes for each network thread and interval, beyond which first attempts go to the pool. It changes the point read path, so it needs a benchmark. [Costly requests](costly-requests.md) has what was built.

## The plan in detail

### Requests

- On a table with a change stream, `maxEditBytes` is a sixth lower on heaps up to 4 GB. Its [unflushed changes](../../docs/internals/change-streams.md#where-changes-are) count as `memtables`.
- Below 2 GB, four times the serialized size counts against `maxParsedBytes`.
- A read needs the selected cells, about 170 bytes for each, and its largest value once more. Values up to 32 KiB can count twice.
- It also needs 112 bytes for each uncompacted time-range delete of one column (208 under a max-versions rule), and, with keys of over about 200 bytes, index blocks of up to 330 KB for each file (2.6 MB if it was written before finalization). [Compactions](../../docs/internals/ranges.md#compaction-and-retention) count the same.
- A ReadModifyWriteRow counts its cells twice, because its reply is stored with them.

### Budgets

`flush.reserved-memory` (128 MB, and at most half) is for classes, connections and open files. A sixteenth of it, 1 to 8 MB, holds what a lagging log replica has not received. The rest is the planned heap. Of that, 15% is slack for the collector, and 85% is a pool that the budgets share. Each has a guarantee, and borrows from the pool up to its maximum.

| Budget | Guarantee | Maximum | Setting of the maximum | At its limit |
|---|---|---|---|---|
| block cache | 0 | 15% | `sstable.cache-fraction` | It shrinks to what the others leave. |
| `file-indexes`: root indexes, row gaps, and the indexes of files that are being written | 0 | 9% | | Further files keep their root index in the block cache, and use no gaps. Those of standbys stop at nine tenths |
| `open-files`: 6 KB for each beyond 4,096 | 0 | None | | The other budgets shrink |
| `routes`, beyond 1 MB | 0 | Set by the coordinator | `catalog.max-routing-size` | Splits are refused |
| `memtables` | 5% | 65% | `flush.throttle-memory-fraction` | Writes wait. Flushes start at 55/65 of the current limit (`flush.memory-fraction`) |
| `replays` | 3.5% | 60% | `split.replay-memory-fraction` | Edits go to SSTables |
| `split-tasks` | 1.5% | 10% | `split.worker-memory-fraction` | Outputs go to scratch files |
| `standby` | 1% | 3% | | Standbys fall behind |
| `tokens` | 0 | 5% | `token.memory-fraction` | Old API tokens are evicted, from half of the limit; then writes with new tokens wait |
| `early-writes` | 0 | 3% | `range.early-write-memory-fraction` | They are [spilled](../../docs/internals/ranges.md#early-writes) from half of the limit; then writes wait |
| `log-buffer` | 2% | 2% | `log.buffer-fraction` | Writes wait |
| `batches`: writes up to 1 MiB, while they are applied | 1.5% | 35% | | `UNAVAILABLE` |
| `requests`: all others over 16 KiB | 0.2% | 35% | | `UNAVAILABLE` |
| `small-requests`: all others with over 2 KiB of parsed objects, such as a read of 15 keys | 0 | 15%, plus 1% that is always available, half of it only to reads | | `UNAVAILABLE` |
| `collector-requests`: the bodies and samples of [collectors](../../docs/collectors.md) | 0 | 35% | | Status 503 |
| `forwarded-requests` | 3% | 3% | `api.forward-memory-fraction` | `UNAVAILABLE` |
| `relayed-calls`: those of a [client that cannot reach an owner](../../docs/clients.md#froe-client). A stream counts 8 MiB, or an eighth of the limit, while it has unanswered requests | 0 | 15% | | `UNAVAILABLE` |
| `held-requests` | 2% | 2% | `api.hold-memory-fraction` | `UNAVAILABLE` |
| `waiting-writes`, `waiting-reads` | 1.3%, 0.2% | 2% each | `api.back-pressure-memory-fraction` | `UNAVAILABLE` |
| `unsent-pages` | 0 | 2%; 6% for a second | `api.scan-memory-fraction` | The scan that has stalled longest ends with `UNAVAILABLE` |
| `series-cache` | 0 | 3% | `metrics.series-cache-fraction` | Series are [indexed](../../docs/metrics.md#the-index) again |
| `queries`, also the samples of SampleRowKeys | 0 | 20% | `query.memory-fraction` | A [SQL query](../../docs/sql.md#limits) is refused, SampleRowKeys on over about 100 ranges gets `UNAVAILABLE`, and a [rollup](../../docs/internals/rollups.md#a-round) waits |
| `change-readers`: open ReadChangeStream calls, and requests that wait for a change | 0 | 4% | | A new call gets `UNAVAILABLE` and ends the oldest one. Requests get at most half; a further one does not wait, and is repeated after 250 ms |
| `replication`: pages that a replica has requested, until they are applied | 0 | 6% | | Pages shrink to 8 KB, and then requests wait |
| `prefetched-pages` | 0 | 4% | | Scans stop reading ahead |
| `large-rows`: rows, filters, and log records over 1 MiB in a recovery | 0.8% | 35% | | The read or the recovery waits |
| `thread-buffers` | 3% | 3% | | A read that needs more uses `large-rows` |

While ranges [recover their changes](../../docs/internals/change-streams.md#recovery), and so cannot flush, one log record at a time may exceed the pool after a wait of 1 s.

Replays, split tasks and standbys leave 8% of the planned heap free, so that a recovery does not stop the writes of healthy ranges. When the pool lacks the memory for a request or a row, memtables are flushed to make room.

A read that would wait for a recovery, or for another server that is unavailable, gets `UNAVAILABLE` while others use over three quarters of its budget, `requests` or `small-requests`.

The queue of each read pool holds requests of up to 1/32 of the pool (1/16 for large rows), or twice that for several tables. Cancelled ones count until a thread discards them.

Queues, small requests and tokens are checked before an item is added, so each can exceed its limit by one item. `thread-buffers` is an estimate: a read holds up to 1/2048 of the heap (64 KB to 2 MB) of its row, and twice that of blocks, without a reservation. The number of scan threads follows from it: 2 at 256 MB, 5 at 1 GB and 16 at 12 GB.

`froe_memory_used_bytes{budget}` and `froe_memory_limit_bytes{budget}` show each budget. One whose guarantee equals its maximum counts as full.

### Fragmentation

On Java 17 the collector never moves an array of half a region or more, so such arrays can leave no contiguous space for a large write. Three margins counter that:

- A region is 1/128 of the heap up to 8 MiB, so from 1 GB on only arrays of 4 MiB or more are immovable.
- Each such value in a memtable also counts for a gap of `maxEditBytes`, at most 8 regions, so it is flushed sooner.
- `requests`, `collector-requests` and `large-rows` cost the pool 4/3 of what they borrow.

Dozens of such values in flight beside one near `maxEditBytes` could still fail an allocation, and the server would exit. Two [attempts to cause that](memory-plan.md) failed.

### Threads

Heartbeats, health reports and outgoing pings have their own connections, network thread and timer. Requests share the other threads as follows.

| Work | Runs on |
|---|---|
| A request up to 16 KiB; a cached read of about 10 seeks or 32 KiB | Its network thread |
| A cached read of up to 256 KiB | The same, until that thread has spent 1 ms on such work since it polled its sockets; then a pool |
| Other reads | Pools that tables share equally |
| Other requests up to 1 MiB | A pool |
| Larger requests, rows over 8 MiB, slow filters | Small pools of their own |

### Outside the heap

| Use | Limit | At the limit |
|---|---|---|
| Requests that are still arriving | `node.partial-request-memory-fraction` (10%) of the heap, plus one request | The newest end with `UNAVAILABLE` |
| Responses that clients do not read | An eighth of the heap; a quarter for a second, and another eighth that is being freed | The calls that have stalled longest end: reads with `UNAVAILABLE`, writes with `UNKNOWN` |
