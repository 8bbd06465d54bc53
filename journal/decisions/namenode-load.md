# The NameNode's load

## Problem

On 400 servers, NameNode calls took 300 to 650 ms after a rack's loss. Under flushes, 4,635 calls were queued for 403 ms, and the NameNode closed 500 to 800 files a second.

## Method

`NameNodeLoad` makes the calls of 400 servers and 220 DataNodes on 840 connections, against a real HA NameNode and three JournalNodes. Its flushes are 3,200 threads in a closed loop. It scripts the calls, and `NameNodeCallsIT` checks the real client's.

```sh
java -cp "froe-testing/target/test-classes:froe-distribution/target/froe/lib/*" -Xss256k -Dseconds=6 \
  io.froe.testing.namenode.NameNodeLoad HOST:PORT steady segments segments flush steady steady segments
# -DpreviousRelease=true makes the calls of 97f906be. namenode.racks maps dn0 to dn219 to 20 racks.
```

The kernel had no netem, so a preloaded library replaced each fsync by a sleep of 6 ms. The NameNode had one core of a busy machine, and the generator and JournalNodes three. No standby ran. **Each figure is one run, unless it gives several.** With two cores for the NameNode the generator was saturated, so only the NameNode's own metrics count there. Lowering the priority of the generator's flush threads stalled it for seconds.

## Findings

**The steady load** is 4,700 calls a second, and takes half a core. That is about 100 µs a call, of which the namespace takes under a tenth.

| Call | Each second | Lock | Edits |
|---|---|---|---|
| Directory checks | 2,000 | Read | 40 a second |
| Heartbeats | 1,100 | Read | Only with deletions |
| Checks of segment markers | 1,100; more above 150 replicas on a node | Read | Only for deleted ones |
| Disk counters | 430 | Write, twice | Two each |
| DataNode reports | One or two for each replica of a deleted segment, 100 in this load | Read, 0.3 to 0.4 ms | |

**No handler waits for a sync.** The asynchronous edit log is in effect, so that explanation of the limit was wrong. 64 handlers spent 97 to 99% of their time waiting for the fair namespace lock, which was held for a small part of the time.

**The latency is the one queue.** Each flush thread has a call in it, so every call waits for 3,200 others. That gave 300 to 550 ms, as at full size.

**A rack's loss** makes about 160 servers fetch a report and create a segment at once. On an otherwise idle NameNode that took 0.75 s, and delayed the slowest other calls by 0.1 to 0.25 s. Dead nodes are removed only after a minute, so neither that nor re-replication delays a recovery. Placement needs no exclusions, because writers name their nodes. **So a rack's loss alone does not reproduce the 300 to 650 ms.** A NameNode that loses half of its CPU time, flushes of recovered ranges and the 827 abandoned files would add to it; that sum was not measured.

**A roll of the edit log holds the write lock** for 40 to 140 ms, about six successive syncs. It follows each 5,000 edits, at most once a second.

## Changes

| Change | Gain |
|---|---|
| Clients mark background calls, and Hadoop's `FairCallQueue` serves 15 others for each | A listing under flushes no longer waits for them; see below |
| A close sends no `fsync`, and only a retried close or rename is confirmed | Synced calls: 6 to 3 for a data file, 8 to 4 for a marker, 2 to 1 for a rename |
| `JournalBarrier` takes the read lock, and logs nothing if the call has an unsynced edit | With the previous row, 10 to 5 edits for a data file. The steady edits, and so the rolls, halve |
| A DataNode fetches a report for its deletions once in 30 s | 100 to 7 reports a second |
| A process shares one fetch of the report, and uses the expired one if that is late | A new segment waits at most 150 ms for it |
| The NameNode builds one report a second for all background calls | 160 reports held the read lock for 60 ms, and now for under 1 ms |
| The timeout of background calls follows their duration, up to 24 s | A response after 3 s is used, not requested again. Not measured under load |
| `deploy` lengthens the directory check from 400 servers on | 1,000 calls a second fewer there. Not in the figures below |

The first five together, against the earlier code with 64 handlers, under flushes:

| | Before | After | After, with an unfair lock |
|---|---|---|---|
| Listing: median; slowest 1% | 313; 467 ms | 32; 103 ms | 148; 321 ms |
| Directory check: median | 289 ms | 9 ms | 28 ms |
| 160 new segments at once: median; last | 3.7; 4.1 s | 0.53; 0.83 s | 1.1; 1.9 s |
| Data files a second | 1,580 | 2,410 to 2,530 | 2,950 to 4,200 |
| The same in the first 12 s, with cold code | 510 to 570 | 540 to 1,130 | 1,350 to 1,930 |

Without flushes, 160 new segments took 0.75 s before and 0.73 s after, and 0.35 to 0.5 s once that code was compiled.

## Rejected

- **An unfair lock** closes more files, but handlers then outrun the edit log's thread, and its queue has no priorities.
- **More handlers** only move the queue to the lock.
- **A service port or a lifeline port** separates DataNodes from clients. The competing calls are both those of clients, often of one process.
- **Dropping old calls in the NameNode.** A refusal costs most of what the call costs.
- **Closing a file before any DataNode has reported its block** saves the repeated `complete`, but readers would meet closed files with incomplete blocks.

## The cost of `CommitBarrier`

The same build with and without the barrier, and JournalNodes whose fsyncs take 6, 12 and 18 ms. A batch then waits for the NameNode's own fsync of 6 ms, as it does while a JournalNode is down.

| | Without | With |
|---|---|---|
| Mean sync of a batch, two runs | 15.0 and 15.5 ms | 21.3 and 21.8 ms |
| A rename without flushes: median | 20 and 21 ms | 38 and 40 ms |
| Data files a second | 2,510 and 2,590 | 2,590 and 2,620 |

It costs one local fsync for each batch and no throughput, and runs on no handler. With equal JournalNodes of 6 ms, a batch took 7 to 9 ms with it. A call waits for the running batch and for its own, so it pays up to twice. The record cannot be stored during the batch, because it must not exceed a commit. Sending the next batch during the store would save the first of those two waits, but needs a replacement of Hadoop's sync thread, and was not tried.

## What stands in the way

- Rolls set the slowest 1%. A higher threshold trades them for a longer failover.
- Periodic calls still take about 0.4 cores. One call could check many markers.
- A range's flush is one file, and `complete` is sent about twice for it.
- The removal of a dead node holds the write lock for all its blocks. With 500 blocks on each of 11 nodes, the slowest call took 153 ms; real nodes have tens of thousands.

## The three queues

| Operation | Successive calls that wait for an edit |
|---|---|
| A data file, or another file that is closed without an earlier sync | `create`, `addBlock`, and `complete`, which HDFS repeats until a DataNode has reported the block |
| A rename | One |

Every flush thread of the cluster can have a call queued, which makes thousands. So clients mark the calls that no recovery waits for: those of data files, the DataNodes' checks of segment markers, and the refresh of a list of DataNodes. The NameNode keeps them in a queue of their own, and serves 15 other calls for each of them. Calls of an earlier release are unmarked.

After a restart of the cluster, the servers open hundreds of thousands of data files. So a process locates the blocks of up to 100 of them in one call, which has another mark and a third queue. Of 48 turns, unmarked calls get 45, opens 1 and background calls 2, and an empty queue passes its turn to the next. Thus logs and the catalog wait behind no opens, and a read's open waits behind no flushes.

Keep `dfs.namenode.handler.count` at its default of 10. No handler waits for an edit's sync, and further handlers only queue for the namespace lock, where no call can pass them.

A process keeps its list of DataNodes for 10 s, or for 1 s while one is out of service. Its threads share one refresh, and use the expired list if that takes longer than `store.datanode-response-timeout`. The NameNode builds one list a second for all such refreshes.

[Measurements](namenode-load.md) with the calls of 400 servers: under 3,200 concurrent flushes, a listing takes 32 ms, and a NameNode on one core closes 2,500 files a second.
