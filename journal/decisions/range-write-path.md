# The write path of a range

## Problem

A batch of 1,000 random rows touches each of a server's 200 ranges about once, so nothing can be amortized per range. Reads must see only durable edits, and the log order must be the order that readers saw (HBASE-3481, HBASE-5782).

## Choice

One short critical section per edit assigns the counter, copies the record to the log buffer and inserts into the memtable. Validation and encoding come before it. The memtable entry is produced from the encoded record by the reader that recovery uses, so the two cannot differ.

Visibility had three options:

| option | cost |
|---|---|
| Insert into the memtable after the sync | A second pass under each lock; conditional writes on one row would take one sync each |
| Readers wait until what they read is durable | Every read of a busy range waits for a sync |
| **A read point that the batch advances after its sync** | One compare-and-set per range and batch. Chosen |

## Conditional writes

The simulation forbids I/O under a lock, and so does latency. An optimistic read with a retry on conflict starves when a row is both hot for blind writes and too large to stay cached. Copying the row's file entries to memory first is unbounded for wide rows. So a cached row is read under the range lock, and any other row is reserved while it is read. A blind write pays one `isEmpty` check for this.

A reservation does not stop `DropRowRange`, which has no row. The operation compares the counter of the last such edit with the one it read at, and reads again.
