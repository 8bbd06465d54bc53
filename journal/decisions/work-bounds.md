# Bounds on the work of a request

## Problem

One `CheckAndMutateRow` with the expression `((.*a){1000}){20}b` on a 128 KB value got each owner fenced in turn. The predicate ran on a network thread under the range's lock, and the heartbeat took that lock for the range's sizes. Separately, 600 expired scans over 3 million deleted rows kept the scan pool busy, so that another table's scan took 4 s instead of 68 ms.

## The range lock

Seven classes synchronized on one object at 28 sites. `RangeStateMachine` now owns a private lock, and Error Prone checks its fields.

| option for conditional writes | outcome |
|---|---|
| Keep the cached read under the lock, with a small budget | The lock's safety would depend on every filter step being counted |
| Always reserve the row | A blind write that meets a hot counter would be refused and resent |
| **Optimistic when cached, reserved on a pool** | A write invalidates the running transactions of its row. After 16 conflicts the operation moves to the pool, so it cannot starve. Chosen |

Heartbeats and the maintenance scheduler now read a published view. That opened one race, found by reasoning: the log trim had relied on the lock to see a memtable's first position before the record could be durable. A memtable therefore publishes a lower bound before its first append.

## Filters

The first plan was a deterministic limit on input length times program size. That product is only an upper bound: an alternation of 200 qualifiers over 100,000 cells has about 4 billion, against 10 billion for the expression above, although it leaves most of its program after one byte. So steps only keep work off network threads and decide when to read the clock, and elapsed time refuses a filter. Each interval counts for at most 50 ms, so a paused process refuses nothing.

RE2/J cannot be interrupted, but it reads its input through `CharSequence`, whose `charAt` can throw.

## Pools

A fixed share for each table would halve the threads of the usual deployment, which has one busy table. A table that is alone gets them all, and a second one starts at once on a reserve.

## Other bugs found

- The tokenizer that checks an expression's size is quadratic on a run of `[`. It is now metered like a match.
- With 100 slow predicates on one row, the writers that waited for its reservation occupied the pools, and one of 200 requests finished in 15 s. A writer now returns to its client after 50 ms.
- A scan checked its page timeout only at a visible row. It now reports progress among deleted rows.
- Held requests were resent on the timer thread, or on the heartbeat thread after a change of routes, and a server executes its own ranges' requests inline. They are now resent on a pool.
- A forwarding server sent a read that had timed out on the shared stream again, because `ForwardingConnection` lacked `executeSlowRead`.
- A large row on the shared stream waited for the two large-row threads only to be told to use its own call.
- Token memory stayed full after 500 short-lived clients: each range forgot its idle clients only while the server was over the limit, so the first few ranges ended the expiry for all. One pass now covers every range and starts at half of the limit, and an eighth of the memory is reserved in equal parts, so one table cannot lock out another.
