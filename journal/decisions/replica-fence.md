# The fence inside the DataNodes

[Sealing without lease recovery](sealing-without-lease-recovery.md) needs a call that stops one replica's
syncs and reports its length. This entry covers the HDFS side. Figures are single runs on a 32-core VM
with a load average of 40 to 80, so they show outcomes and not speed.

## How the request travels

| Option | For | Against |
|---|---|---|
| An opcode in `getReplicaVisibleLength`, as in the prototype | No new protocol | One `long` cannot hold two lengths. Any reader's block token permits it. Each call needs its own connection. It cannot report a disk |
| A protocol of our own on the same IPC port (chosen) | Real messages, the caller's Kerberos identity, and one connection that the pings keep warm | Hadoop relocates Protocol Buffers, so the messages travel as bytes, with a service descriptor built in code |

A stock DataNode rejects the unknown protocol, and the client then asks for the visible length.

## What the daemons refuse

Refusing lease recovery only for fenced replicas would invalidate exactly those. So the DataNodes refuse
it always, and also pipeline recovery, append and `createRbw` with a new stamp. Reading the source showed
that the last one deletes an existing replica. The unsynced rename at the end of a lease recovery needed
no fix of its own, because it can no longer run.

Leases never expire. With a hard limit of 2 s in `hdfs-site.xml`, 0.1.0's NameNode had closed an orphaned
file after 10 s, and the new one had not.

One change remains that Froe does not intercept: a starting DataNode cuts off the end of a replica if it
has no valid checksum. The noted length reveals that.

The guards used to match method names in a `switch`. `MethodOverrides` now matches signatures when the
DataNode starts, and fails if one is missing or has gained an overload.

## Deleting open files

The NameNode sends no deletion for a replica that it never saw finalized. A deletion call from the client
would miss paused nodes and recursive deletes, and a full block report is too large to trigger for each
file. Each DataNode instead reports its few abandoned replicas every 2 s, and the NameNode's existing code
deletes those without a file.

## Slow disks

One slow disk of four stopped all ranges for 103 s, because its rack had no other node and any ping cleared
the suspicion. A client cannot tell which of a pipeline's three nodes is slow, so each DataNode now measures
its own small fsyncs, with a probe every 500 ms, and returns the longest in each ping. Outliers rank last.
With each fsync of one DataNode taking 8 s, a killed server's ranges served after 1.7 s, and the others
paused for 0.7 s. A flush that is under way on such a disk is abandoned after 3 s.

## Counting replicas

HDFS's own counters omit open files, silent nodes and blocks whose copy is scheduled, so they cannot pace a
rolling restart. The coordinator lists files with their locations instead. For 2,500 one-block files without
block tokens, each cost 24 µs of CPU and 20 KB of garbage in the client, and 33 µs in the NameNode. For the
1.2 million blocks of 300 TB, that extrapolates to about a minute. Logs therefore have their own cycle, and
each interval grows with its scan's duration.

To move a live writer off a file, no new message was needed: the coordinator fences the file, and the
writer treats that as any failed sync.

## Reproductions of 0.1.0's faults

| Scenario | 0.1.0 | Now |
|---|---|---|
| Rolling restart of four DataNodes, then lost disks | No row readable without one disk | All 200 rows without two |
| Two disks stall for 20 s, then lost disks | 7,045 of 31,896 writes lost | 0 of 93,973 without two |
| Two crashes of everything, the second just after the seal, then lost disks | Half lost | 0 of 3,905 without two |
| Two DataNodes pause, then lost disks | 1,762 of 4,541 lost | 0 of 10,713 without two |
| A power loss after a request for lease recovery | Three corrupt replicas | The request is refused; 600 of 600 records |
| One synced-length directory is removed | No write for 120 s | No failed write |

## Bugs and wrong guesses on the way

- A call that shared the failure of another call's connection attempt threw an exception that the protocol did not declare, which killed the sealer. The first tests made one call at a time to a stopped node.
- A header sync on a short pipeline gave the NameNode a length, so a sealer waited for replicas that never existed. The simulation found it. Such a block is now refused when it is allocated.
- The first scan skipped empty files, and so never saw the empty copy that retires an unused standby file.
- The noted length came from the block file's size, which is 0 once that file is deleted, and an empty note counted as 0. Either would have proved too short a log. Both were found by reading.
- A retried `complete` returns before its edit is synced. A close now costs two more NameNode calls.
- A failed stream keeps one pooled buffer, and Hadoop blocks at 2,048. Only the pool's counter leaks, so raising the limit ends the fault. Each stream's packet limit still bounds the memory.
