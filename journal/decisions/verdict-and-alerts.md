# The verdict and the alerts

## Problem

With two of four DataNodes dead, the page said that all ranges served, and `admin status` printed zeros and exited with 0. There were three causes:

- Every admin query waits until the catalog is durable, so it hangs exactly when HDFS fails. The page kept its last answer, and its requests had no timeout.
- The active coordinator yields after 20 s. Its successor cannot take over, and answered as a standby, with zeros.
- "Serving" means that a range is open, not that its log syncs.

## Options

| Option | Outcome |
|---|---|
| A verdict in the active coordinator's status | Rejected: the worst outages have no active coordinator |
| Each node judges for itself | Rejected: they disagree, and 400 servers would poll the NameNode. It remains the fallback |
| A canary write | Not built: it names no cause, and idle logs already sync every 5 s |
| The elected coordinator judges, active or not; the others poll it each second | Chosen. The poll carries the server's log stall, because heartbeats need an active term |
| `/ready` fails unless the verdict is healthy | Rejected: HAProxy would drop every server for one unavailable range, or for a coordinator that is cut off. A server's status code uses only its own evidence |

A TCP connect does not reveal a hung NameNode or ZooKeeper server, and ZooKeeper logs each bare connect. `srvr`, and a `GET` to Hadoop's RPC port, need an answer from the process and logged nothing. They do not reveal a JournalNode with an empty disk; only an alert does.

## Outages

A local cluster of 17 processes on a loaded 32-core machine, one run each. Times are until `/ready` of all servers and coordinators agreed.

| Fault | `critical` | `down` | `healthy` after the restart |
|---|---|---|---|
| Two of four DataNodes killed | 6 s | 13 s | 5 s |
| Both NameNodes killed | 7 s | 35 s; writes continue for 20 s | 3 s |
| Both coordinators frozen | 4 s; the frozen one's page shows `unknown` | | |

## Recovery figures

- "Log left" counted compressed bytes, and the total uncompressed ones. Both are now uncompressed: a cold recovery started at 16,071,590 of 16,077,079.
- Tasks and later phases were soft state. One catalog record at the heal, and one at the retirement, now keep them. Neither precedes the heal.
- The heal time began at the fence. It now begins at the last heartbeat with a working log. The first idea for a failure before the term was to show only a lower bound, but the other servers' pings already date it: a server that was dead without a coordinator showed 30.9 s instead of 0.55 s.

## Request metrics

Recording one request took 180 to 232 ns of thread CPU time and allocated nothing, in a loop of 5 million on one thread of the loaded machine. The gRPC wrappers, contention and the effect on throughput were not measured. A call is timed in front of admission, so that refusals count. Shared streams are timed for each message.

## Alerts

Prometheus 2.42 ran with the shipped rules and the configuration from `deploy`. In 11 minutes at 5,000 writes/s, no alert was even pending once every node had been scraped. All 32 alerts have fired on real processes, each in at least one run.

| Fault | Alerts, without their prefix, and the seconds until they fired |
|---|---|
| One node of each role killed | `ProcessDown`, `ServerDown` 62; `NameNodeDown`, `JournalNodeDown`, `ZooKeeperDown` 72; `DataNodeDown`, `NoStandbyCoordinator` 82. The server was killed 12 s before the others |
| A server paused for 90% of the time | `NodeEvicted` 82 |
| No coordinator, then a full backlog | `NoActiveCoordinator` 35, `ServerOverloaded` 55 |
| Two DataNodes killed | `TooFewDataNodes` 32, `WritesStopped` 43 |
| A JournalNode's disk emptied | `JournalNodeEmpty` about 75 |
| Two ZooKeeper servers killed | `NoZooKeeperQuorum` 41 |
| Both NameNodes killed | `NoActiveNameNode` 38 |
| All processes killed; restarted without DataNodes | `NoActiveCoordinator` 39; `SafeMode` 40 |
| One unverified replica of an open log | `RangesUnavailable` 69; `RecoveryBlocked`, `LastReplica` 80; `ReplicaDeficit` 329 |
| Three owners killed during one compaction | `WorkIsolated` within 15 |
| The catalog's blocks deleted | `NoActiveCoordinator` 20 after the coordinators' restart |
| A server's clock 5 minutes ahead | `WrongClock` 75 |
| Every DataNode's fsync delayed by 0.7 s | `SlowWrites` 208, `SlowLogSyncs` 308 |
| Two of three servers cut off from the DataNodes | `LogStalled` 46. A single one is fenced within 22 s, and fires `ServerDown` |
| Two DataNodes killed right after that, under Bigtable API writes | `RequestErrors` 176 |
| The only coordinator cut off from HDFS | `CatalogStalled` 47, `ReplicaScanStale` 908. Two that are cut off from the DataNodes yield, and fire `NoActiveCoordinator` at 61 |
| 103 MB free on each DataNode | `LowSpace` 73, beside `TooFewDataNodes` |
| 80 files in one range, with `compaction.min-files` and `max-files` at 99 | `CompactionBehind` 303 |
| A file in place of the coordinator's `mirror` directory | `CatalogCopyStale` 311 |

`NoServer` also fired during these runs. A preloaded library supplied the clock offset, the fsync delay, the failing sockets and the free space.

## Dashboard

It has not been opened in Grafana, of which neither Debian nor the available part of conda-forge had a package. All 27 queries and their legends were compared with a known load instead. Two panels misled: four memory budgets of a fixed size always showed 100%, and a table with 207 MB of unflushed edits had the size 0.

## Cost at 80,000 ranges

400 stub servers, as in `ControlPlaneScaleIT`, whose 800,000 files do not exist and so count as deficits. The figures are milliseconds of the event thread's CPU time for each of 100 calls, less its idle rate. The machine was loaded, and the noise reached 5 ms.

| Call of the page | Before | After | Change |
|---|---|---|---|
| Table totals, also for the gauges | 26 | within the noise | The query thread reads the load reports; the answer still takes 50 ms |
| One server's ranges | 24 | 0.4 to 0.9 | It starts from the server's range ids |
| The verdict | 33 | 1.2 | Deficits are summarized once for each scan |

Running totals for each table were rejected: they would add work to every report, and the hottest ranges would still need a pass.

## Bugs and wrong guesses

- The old rule `ranges_unavailable > 0` would fire in a large healthy cluster, where some range is always moving. The verdict requires a recovery, or one range that is closed for 5 s.
- `LastReplica` was expected with two of four DataNodes dead, and did not fire: replicas are counted only by an active coordinator. Three other critical alerts cover that state.
- The next step for a blocked recovery named `accept-loss`, which accepted nothing while one unverified replica was readable. It now names the runbook, which has both cases.
- A failed takeover put a DataNode's stack trace into the verdict. Descriptions are now one bounded line.
- `froe_server_backlog_bytes` was -1 without unflushed edits, because the oldest position is then one past the log's end.
- `MonitorIT` failed with "Log 0 B, 0 of 0 tasks". The figures were true: its two rows were in the first and the fifth range, which round-robin assignment gives to whichever of two servers registered first. It now writes to every range.
- A DataNode's page redirected to a paused coordinator, because a TCP connect succeeded. It now needs an answer.
- Hadoop exports `totalsynctimes` and `numopenconnectionsperuser` as labels. A servlet filter removes both, so that it also works with an operator's own scrape configuration.
