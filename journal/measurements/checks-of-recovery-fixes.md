# Independent checks of afe96a86 and of its fixes

Nine checks ran unchanged processes, for 12 to 45 minutes on four to eight busy cores. Each find has a file in `bugs/`.

| Part | Recorded | Finds |
|---|---|---|
| Core | 320,681 acknowledged entries and 128,540 row reads, with repeated rows, power losses that drop unsynced writes, full and hung disks and a slow NameNode. A second checker had 80,658 requests. They detected 11 of 11 planted violations | [Servers left a successor](../bugs/servers-abandon-successor.md); [an isolated coordinator fenced others](../bugs/isolated-coordinator-fences-others.md) |
| Connectors | 24,000 replicated writes through five promotions; 27,471 increments and 2,775 samples through HAProxy with TLS | [An OTLP request ended a server](../bugs/otlp-attribute-exhausts-heap.md); [a rollup stopped](../bugs/large-summary-row-stops-rollup.md); [planning ignored a cancellation](../bugs/cancelled-planning-continues.md) |
| Operator | 37,000 puts through an upgrade, restores, `declare-lost`, old journal images, several disks and Kerberos | [A clock jump lost cells](../bugs/clock-overshoot-hides-cells.md); [a backup hid series](../bugs/forced-switch-hides-series.md) |
| Fixes of the log and HDFS | 306,000 entries and 91,000 row reads | Two regressions of availability, and an incomplete fix |
| Fixes of the coordinator | 479,739 entries and 192,076 row reads | Two regressions of availability |
| Fixes of storage and SQL | 12 model checks with 4 KB keys, 11 recoveries without scratch space, 200 sums | One regression: a harmless query was isolated |
| Fixes of clients, clocks and rollups | 17,000 cancellations, 3,300 ordered batches, 26,213 summaries | Two regressions: a refused write, and a stopped rollup |
| Second fixes of data paths | Three chained rollups, 120 large collector bodies | A retry restored deleted rows, in two ways; three lesser bugs |
| Second fixes of recoveries and `rolling` | 471,000 entries and 195,000 row reads, with a rolling upgrade of 18 nodes | [A restart formatted an empty mount point](../bugs/removed-volume-stays-counted.md), a regression; [`rolling` accepted a standby without DataNodes](../bugs/rolling-accepts-standby-without-datanodes.md) |

No check has tried the fixes for the finds of the last two rows, [the wait for queued heartbeats](../bugs/successor-ignores-queued-standbys.md), or the relay's accounting. The limit on route pages, the fingerprint without a MAC address, the timeout of a marker's write and the exemption of saturated hosts were only read.

## Leads

Each was seen once, or only read.

- A `dfs.batched.ls.limit` below 100 may fail the opens of data files.
- Change readers of one partition share a position in the queue: 2 of 400 were unserved after 50 s.
- A server with lagging routes can still use a rollup's or an index's state from before an accepted loss. Both models assume that all servers learn it at once.
- After a rack's crash on 400 servers, at least one range had no ready standby for 100 s.
- The death of two JournalNodes ends both NameNodes within 1 s, so `OutageCheckpointer` saves no image.
- In a rollback, `rolling` checks only the standby coordinator's versions.

## Changed tests

| Test | Change |
|---|---|
| `FileStoreWaitTest` | Its full disks have the 16 MB that `CatalogReserve` would free, because the simulation lacks that class |
| `BatchOrderTest` | The retry of a large batch no longer checks the failures' cause, or that only a row's first one has expired |
| `CursorMemoryTest` | A cursor holds one segment of an index. An independent reading confirmed the new bound |
| `CatalogRestoreTest`, `BackupIT` | Expect `keeps_all_edits: false` without the mirror's last file. Two dropped checks were restored after a reading. `BackupIT`'s lost-mirror case would still pass with further problems or spurious lost edits |
| `SilentRackTest` | One case now isolates a whole rack, and expects two fences instead of none |
| `ArchitectureTest` | Allows `BatchOperation` in the interceptors |
