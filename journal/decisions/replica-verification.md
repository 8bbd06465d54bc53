# Each DataNode verifies its own closed replicas

**Problem.** [A corrupt replica counted as usable](../bugs/unread-corrupt-replica-counts.md) until something read it, and old telemetry is rarely read.

| Option | Result |
|---|---|
| Tune HDFS's block scanner | Rejected from its source. It keeps a cursor and no time for each replica, so it gives no age. It ignores a missing file, and without Hadoop's native library it reads the page cache |
| The coordinator walks all files | It works with the DataNodes of 6d95c1a5, but needs a cursor in the catalog, and one call for each 4 MB: 390 a second for 300 TB. A DataNode that is down at its turn misses a whole period. Used only for `admin check --verify`, whose caller keeps the cursor |
| A thread in each DataNode | Chosen. It grows with the cluster, and needs no coordinator |

**Where the time is stored.** A state file would be a new format, which needs its own recovery and cleanup. The modification time of the checksum file needs neither: it starts as the time of the write, disappears with the replica, and 6d95c1a5 ignores it. The price is that a copy of a disk which resets modification times counts as verified. Run `admin check --verify --host` after one.

**Direct I/O.** A block that is read often stays in the page cache, which would hide a bad sector under it. Direct reads also keep the scan from filling the cache. On a file system that refuses them, the scan reads through the cache.

**The header of the checksum file** has no checksum. One wrong bit turns the type from CRC32C to none, and Hadoop's verification then passes on any data. The reader checks for that.

**The age covers every closed replica on the disks,** also those of deleted files, which a restarted NameNode removes late. So `--verify` does not always reset it: in one run on an upgraded cluster it stayed at 179 s.

**An overdue node does not fail `admin check`.** After the upgrade from 6d95c1a5 every replica older than a week is overdue, for about 40 hours at 2.25 TB a node. Scripts that restart nodes must not wait for that, so it is an alert.

## The cost of a scan

| Files | Cost of a scan | Interval |
|---|---|---|
| Logs, the catalog and its mirror | One listing for each server, one ping for each DataNode, and three calls for each open file | Ten times the shorter of the last two scans, or three times while it finds a deficit; from 10 s to 5 minutes |
| SSTables | One NameNode call for each 1,000 replicas, and the pings. About 60 µs of CPU for each file, so an estimated minute for 300 TB | The same, in a cycle of its own |

## The schedule

One thread of each DataNode reads its closed replicas with direct I/O, the least recently verified first, at no more than
`datanode.verification-rate`. A replica is due at nine tenths of `datanode.verification-period`, less the time to read all
replicas. The modification time of its checksum file is the time of its last verification, so a restart repeats nothing.
A wrong checksum, a read error, and a short or missing file are reported to the NameNode, again each minute until the
replica is replaced.

The coordinator asks each DataNode for its oldest verification once a minute. One of an earlier release reports none,
and relies on HDFS's block scanner, which reads 1 MB a second.

For `admin check --verify`, the coordinator has the DataNodes verify 16 files at a time, in path order. Each call
starts files for 20 s and returns the last path, so the command continues after a takeover.
