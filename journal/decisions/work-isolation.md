# Isolation of work that kills servers

## Problem

Eight large values made their compaction exhaust each owner's heap, also after restarts, and a client resent a slow predicate to each new owner. Both causes are fixed, but the next unknown one would spread in the same way. The difficulty is that chaos also kills successive owners during a replay, and P4 allows such a range 60 s.

## Evidence

| option | outcome |
|---|---|
| Count a range's pending logs | Free and durable, but the first flush is deferred, so unrelated deaths add up |
| Count assignments that never served | After a rack loss a range can be assigned to several servers that are already dead |
| List running work in the heartbeat | A job can kill its server between two heartbeats, and the event thread can be the one that fails |
| Commit an intent before each job | A catalog sync in every heal, and no costly read without a coordinator |
| **An asynchronous report at each start; a synchronous one before a suspect runs, and before a halt** | Chosen |

## Thresholds

To the coordinator, `kill -9` and `-XX:+ExitOnOutOfMemoryError` look the same. One threshold of two would close ranges in the ordinary test of a second crash during recovery. Isolation that always expires would let a bad range kill a server every minute, forever. So the threshold follows the strength of the evidence and the cost of a mistake (`docs/isolation.md`). Two cases remain: a replay or flush that kills without an exception costs five servers, and five successive kills that each hit the same range's replay or flush close it until it is released.

Running suspects one at a time would separate the guilty range from those that were replayed beside it, but one blocked replay would hold the turn. A random delay for each range separates them without any coordination.

Catching the exception and continuing was rejected: a flush that fails on a damaged memtable is repaired by the replay that follows the exit.

## Which deaths count

The deaths must be successive: the count restarts when the work succeeds, or when an owner dies while it is not running. Servers that die together count once. An open, replay or flush that has run for over 60 s is taken to be waiting for HDFS, and is not counted. Neither is a death that no coordinator outlived, as in a power loss, nor a fence by an operator or for a silent host, a partition or a stalled log, nor that of a server whose process still answers its peers.

A SIGKILL or SIGTERM is not counted if the server's exit notice reports it, and the kernel's OOM killer has not run on that host since the server's start. Beyond 20 such kills during one range's work within 30 minutes, they count.

Only [costly requests](../../docs/api.md#work-bounds) are tracked, merges from 8 MiB or 4 million evaluations, and a row's write or a collector's decompressed body from 1 MiB.

### A fenced server exits

A server exits when the coordinator or its log tells it that it is fenced. In case those threads are stuck, a thread that shares no lock or pool with them checks the log's directory every 5 s. The exit waits at most 2 s for its last log message.
