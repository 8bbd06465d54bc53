# Failed and rolled-back DataNodes

## Keeping a silent DataNode off the request path

With tuned settings, HDFS blocks a sync or a new file for 7 to 17 s on a paused DataNode, and a read for 2 s.

| Path | Option | Result |
|---|---|---|
| Sync | Switch to a standby file after 300 ms | Chosen. The timeout doubles from the third switch on, or a slow disk under all nodes would turn every sync into a new file |
| New file | Ping the three chosen nodes first | Chosen. It needs no record of which pipeline node was at fault, and with two DataNodes it creates no garbage files |
| Data file | Run the stream's calls on another thread, and ping the pipeline while one is slow | Chosen. The flush fails after about 2 s, where 17 s could exhaust a busy server's memory. Interrupting the writer was rejected: an interrupt also closes the file channels that it reads |
| Read | HDFS's hedged reads | Rejected: measured earlier at 60-70% less read throughput, and its pool is global to the JVM |
| Read | Choose the replica ourselves, with a 150 ms socket timeout and a shared list of suspects | Chosen at first, and [since replaced](healthy-range-pauses.md#hedged-reads). The normal read stays on the calling thread. The first read from a paused node takes about 300 ms: one timeout on a pooled connection, one on a new one |

The measured stalls are in `docs/internals/log.md`.

## A lost write: the disk counter was not enough

HDFS cuts an open block to the shortest replica once all its DataNodes have restarted. The first guard was a counter on each disk and in the NameNode, advanced every 500 ms; a disk that is behind rejoins as a new node. We judged its window harmless, because an image would have to be under a second old. The first chaos run with disk faults took an image 0.2 s before killing everything, and acknowledged writes were lost.

| Option | Verdict |
|---|---|
| A faster counter | Only shrinks the window. Closing it needs a NameNode write per sync |
| The sealer compares replica lengths | It could detect the problem, but no client call keeps a replica out of recovery or reads a restarted one |
| Load restarted replicas as "being written", so that they are readable | An old image would then also shorten replicas that never restarted |
| Each restarted replica asks its peers, and refuses to take part if it is shorter | Chosen. It hooks into the dataset factory, so it also covers recoveries that the NameNode starts by itself |

Three details matter:

- A replica refuses with an exception. Answering "no replica" would let HDFS delete the block when the longer peer dies at that moment. For the same reason a node that really lacks a synced block now throws too.
- Lengths count only bytes with valid checksums. Otherwise a longer, corrupt replica would displace two intact ones.
- A silent peer may hold the longest replica, but waiting for it forever breaks the 60 s bound. A replica waits 6 s per silent peer; after that the counter is the only guard. This is why the counter stays.

The same chaos seed, and one more, then passed.

## The replica that answers alone

The 6 s wait left a loss case: a truncated replica, or an image from the counter's last interval, won whenever its peers stayed away for longer. Reading the code again showed a second one: a corrupt replica whose DataNode never restarted was not verified at all, and HDFS prefers it to two restarted, intact ones.

From its disk alone, an intact replica cannot be told from a slightly older image. P4 needs the first to recover alone, and P1 needs the second to wait.

| Option | Verdict |
|---|---|
| Always wait for a second replica | Safe, but breaks P4 for a plain restart after two disks were destroyed |
| Compare inodes and change times | A heuristic: misses an overwrite in place just after the stop |
| Note each synced length off the disk, in shared memory | Chosen. Exact for every fault short of a reboot, for one small write to tmpfs per sync |

A reboot loses the notes, and then the two cases really are alike. Safety wins there: the replica waits for a second one. This is the one exception to P4, and `docs/guarantees.md` states it. Two rebooted replicas go ahead after 6 s; to lose a write then, both disks must have dropped synced data from the counter's last interval.

The hook is a proxy of the replica, and nearly cost durability: HDFS fsyncs the block's directory only if the replica is an instance of `LocalReplica`. The recording stream now does that itself. `LoneReplicaIT` has the five cases.

## Abandoned log files stayed at two replicas

A chaos run found a log file with two replicas a minute after its DataNode was back. The writer closes an abandoned file within a second of the kill, before the NameNode calls the node stale, so the NameNode may choose the dead node as the target of the new copy. It then waits 5 minutes for that copy: `PendingReconstructionBlocks` stayed at 2. Froe now ships a timeout of 10 s.

## One replica was left for 11 s

Chaos destroyed two DataNodes, restarted them empty, and paused a rack 3 s after they had registered.
The takeover then waited until the rack resumed. Seed 622 repeated this, and so did a run of only those
two faults. There the unreadable catalog log file had been on the two destroyed nodes and one in that rack. HDFS
had made one copy, in the same rack, and later logged a timeout for the other.

| Cause | Fix |
|---|---|
| The writer had the failed file closed within 0.2 s. The NameNode did not yet call the killed nodes stale, and chose them as targets. Such a copy is repeated only after 10 to 20 s | The writer waits 4 s before it closes the file. We first chose 2 s, the stale interval, and seed 622 failed again in one of two runs, with the same timeout of one copy. The cost: if its server dies meanwhile, the sealer has one more open file |
| From HDFS's design: closed files are not copied until a node is dead, or returns empty. With two racks hit, a quarter of the blocks have one replica until then | The NameNode declares silent nodes dead after 3 s if they span two racks. A general 3 s timeout would copy a node's whole disk at each restart |
| Each round schedules two to four copies per DataNode | Rounds run every 200 ms, not every second |

The harness is unchanged. It still assumes that P4 covers a rack's failure this soon, which holds only
because its data is small.

An early death makes the NameNode list fewer replicas. The sealer's check for a lost unsynced tail
took the listed replicas for all of them, so one truncated replica could have shortened a log. It now
needs three. A file that has both lost its tail and never had three replicas needs `admin accept-loss`.

## The NameNode took every DataNode for full

After some twenty kills, pauses and full disks in four minutes, new log files got one or two replicas.
A server was fenced for it, and then no coordinator could take over. The NameNode's `blockScheduled`
count only grew, to 41 for one node in 90 s: it keeps a block whose pipeline failed for 10 to 20 minutes,
and subtracts a whole block for each from the free space. A log block is at least 260 MB, and the disk
had 32 GB. Each file with a short pipeline then added to the count of the remaining nodes.

Smaller log blocks would not hold the largest record. `bin/froe namenode` clears the count every second
instead, since DataNodes reserve the space of open replicas themselves. The same seed then passed
with 50 faults.

## A lost catalog file

We corrupted all replicas of the catalog's log on a real cluster. The file could not be closed, so the
takeover waited forever, and admin commands said only "this coordinator is not the active one". They
now name the file and the runbook. `table list`, `family list` and `export` worked in that state, so
the runbook copies the tables out. A repair command would have to guess which data files are current.

## A replaced NameNode

The timed sealing fallback is safe only if the writer's directory check cannot succeed after the rename. An HA NameNode that was replaced without noticing answers reads until its next write. So the check that extends the writer's validity sets the directory's time, which the JournalNodes reject. It runs every 2 s; the checks in between stay reads.

## A lease recovery drops replicas whose sync was interrupted (open)

The [independent check](../measurements/independent-check.md) of `24fb5e4` saw a log file closed with one of its three replicas. On a dropped one, the block file had 9,728 bytes, but the replica's `bytesOnDisk` was still 6,144. `initReplicaRecovery` refuses such a replica in `checkReplicaFiles`, although it holds every acknowledged byte, and the recovery continues without it. Most likely the receiver was interrupted between writing a packet and counting it, a window that a slow fsync widens; this is not reproduced yet. Two attempts to copy the remaining replica back then timed out, waiting for the handler thread of the failed recovery.

Until HDFS has copied it, acknowledged writes are on one disk, which P1 does not allow. Two fixes are candidates. The hosted DataNode can reconcile the two lengths before a recovery. More generally, a writer can keep a failed file's records until that file has three replicas again, or flush their ranges.

## The ranking of DataNodes

1. Health. A ping returns the node's longest small fsync of the last 5 s, and a failed write counts as one minute. A node comes last if that exceeds `store.datanode-response-timeout` and four times its peers' median. One that the coordinator has evicted comes just before it.
2. A second rack, so that the file survives the loss of one.
3. For a log's [standby file](../../docs/internals/log.md#writing), other nodes than those of the current file, so that one failure does not break both. A segment has a spare replica, so for it this follows the racks.
4. A [third rack](../../docs/internals/racks.md), and for a segment a fourth.
5. Distance. Logs are read when their writer has failed, so they avoid its host and rack. Data files prefer them.

A node can also fail after it was chosen. A log then [switches files](../../docs/internals/log.md#writing). While a write to a data file is slow, its DataNodes are pinged. The file fails if one is silent for 2 s, or has become unhealthy and holds a call for 3 s.

## Freeing deleted blocks

`bin/froe datanode` fsyncs a block file and its checksum file concurrently. A disk that is mounted with `discard` stalls while it frees a large file, so the DataNode frees deleted blocks in small steps, over about `datanode.deletion-period`. They wait in `froe-deleted` in each data directory, unless they exceed the free space.
