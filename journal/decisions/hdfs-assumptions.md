# What the code assumes about HDFS

The HDFS-facing code was read against the source of Hadoop 3.5.0, starting from the open findings of
the [independent check](../measurements/independent-check.md).

## Faults

### A retried rename returned before it was durable

Found by reading. The NameNode applies an edit in memory, marks it as successful in its retry cache,
and postpones only that call's response until the sync (`FSEditLogAsync`). A retry is answered from
the cache at once. A retried `mkdirs` and every read also see unsynced edits. Hadoop's own client
retries after 120 s, when a NameNode without a journal quorum has long exited. Froe's retries after 3 s.

With two JournalNodes paused, `rename`, `createDirectories` and `LogSealer.renameDirectory` all
returned. Had the NameNode then failed, its successor could have lacked the edit. That would undo a
log's fence (P5), or let the coordinator delete a catalog snapshot whose replacement has lost its name.
These consequences are deduced, not reproduced.

Each of the three now ends with a `setTimes` on the new path. Every attempt of that call logs an edit,
so its response follows the sync of all earlier edits; a successor that lacks the path refuses it.
Turning `dfs.namenode.edits.asynclogging` off was rejected: it covers neither reads nor an existing HDFS.
Test: `NameNodeFailoverIT.reportsNoChangeBeforeTheJournalNodesHaveIt`.

A new coordinator also starts the wait for an unclosable log when a listing shows the log as renamed. That
rename could be undone and repeated, which shortened the wait. It is now confirmed in the same way first.

`create` and `addBlock` need no such step, because the first `hsync` of a block calls `fsync` on the
NameNode, which also logs an edit in every attempt.

### Calls left a silent NameNode one at a time

`Client.Connection.setupIOstreams` connects while it holds the connection's monitor, and `addCall` needs
that monitor. A blocked call is therefore not among those that the failure ends. It finds the
connection closed, creates the next one, and blocks the rest for another 2 s.

| Option | Result |
|---|---|
| A shorter connect timeout | Still linear in the number of calls |
| `RequestHedgingProxyProvider` | Not tried: its calls to the last good NameNode share one connection in the same way |
| A socket factory that remembers a timeout | `NetUtils.connect` bypasses a socket that has a channel, and SASL negotiation holds the monitor too |
| A proxy provider whose calls wait for one probe call, unless the NameNode has responded within 1 s | Chosen: `NameNodeCallHandler` |

The handler must be an `RpcInvocationHandler`, or Hadoop gives each retry a new call id, and calls no
longer execute at most once. Test: `HdfsFileStoreIT.failsOverConcurrentCallsFromASilentNameNodeTogether`.

| Other connections | Serialized? |
|---|---|
| Pings of a DataNode | No: one is outstanding for each node |
| Replica lengths, block reads, pipelines | No: each has its own connection |
| A standby's reads from a JournalNode | Bounded: at most five, cancelled once a quorum has answered |
| Writes to a JournalNode | One thread for each node, and only a quorum is awaited |
| Lease recovery between DataNodes | Yes, inside Hadoop: 2 s for each file, if two of its three nodes are silent. With one, the NameNode omits it after 2 s. The seal's timed fallback bounds the delay |

### Reads kept invalid credentials

An SSTable stays open for longer than its block tokens last (10 hours).

- `readFullyFromReplica` never fetched new tokens, so the repair of a damaged block failed.
- With `dfs.encrypt.data.transfer`, a rejected key stayed cached, and reads failed until a write replaced it.
- An expired token made all three healthy DataNodes suspects.

`BlockTokenIT` covers the first two, and the replica-length call with block tokens.

### A restarted DataNode failed its first ping

It showed in `BlockTokenIT` as "three DataNodes are required" with all three running. Hadoop does not read
an idle connection, and keeps it for 10 s, so the first call after a quick restart gets its end of file.
The ping is now repeated once. Test: `HdfsFileStoreIT.findsARestartedDataNodeResponsive`.

### A warm-up directory stayed

Its deletion was tried once, and a coordinator skipped it after any failure. Both warm-ups now retry
until it succeeds. Test: `LogSealerTest.deletesTheFilesOfAWarmUpAfterANameNodeOutage`.

Two more fixes are in [Faults that HDFS and ZooKeeper do not survive](hdfs-and-zookeeper-faults.md).

## Assumptions that hold

| Assumption | Source |
|---|---|
| Every call that Froe makes may be retried | `create`, `rename2`, `delete` and `setXAttr` are `@AtMostOnce`, with a cache of 10 minutes; the other changes are `@Idempotent` |
| Listings are complete | A page has 1,000 entries or replica locations, and the store follows `hasMore` |
| Names and sizes fit | 1,048,576 entries in a directory, 255 bytes in a name, 10,000 blocks in a file, and blocks of at least 1 MB. Data files have one directory for each incarnation |
| A DataNode syncs checksums, then data, then the directory | `BlockReceiver.flushOrSync` |
| `JournalRejoiner` recognizes an excluded JournalNode | `IPCLoggerChannel.appendReport` |

## Kerberos

One local HA cluster ran with an MIT KDC, `privacy` for RPC and data transfers, block tokens of one minute,
and neither local reads nor a block cache. It recovered a killed server, then another one together with a
restart of all DataNodes, which needs the replica-length call. It read an SSTable 65 s after opening it,
without a warning, and served after a wipe of ZooKeeper. The expiry of tickets, local reads and Hadoop's
short-circuit reads were not run.

## Not fixed

- A `RetriableException`, such as an HA NameNode's safe mode, is retried for about 2 s only. The callers repeat the call.
- A new standby NameNode exits if the download of its first image fails. By reading, its next start repeats the download.

A lost close, pipeline recovery during an upgrade and the thread limit of `ReplicaPeers` were on this list until [the replica fence](replica-fence.md).

## Timeouts of NameNode calls

NameNode calls are retried through restarts and failovers, and execute at most once. So that each call
does not wait out its own timeout, all calls to a silent NameNode move to the other together: after 1 s
if its host is silent, and else after 3 s. For [background calls and opens of data files](../../docs/internals/file-store.md#the-namenodes-load), that timeout is twice the duration of the last such call, from 3 to 24 s.
