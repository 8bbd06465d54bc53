# A slow cluster must not make itself slower

On 400 servers, each reaction to slowness added to it: logs abandoned 827 new files in 28 s, and over 50 healthy servers were fenced in one run. The goals are that no healthy server is fenced, and that no write to a healthy range takes over 1 s while a rack is lost. None of the changes below has run on separate machines yet.

## New log files

| Change | Alone it gains |
|---|---|
| [The header's timeout counts only DataNodes](../bugs/slow-namenode-fences-server.md) | With 650 ms a call, a server that lost both files served again after 4.4 s, with no file abandoned; before, not within 25 s. That figure includes the shorter creation |
| An abandoned segment is neither published nor copied | Its NameNode calls, by count |
| The marker's ID comes from its stream | One successive call of each segment. The simulation still makes that call |
| The first file counts as the first directory check | Two calls before a new log's first acknowledgment |
| The standby segment uses other racks than the current one | With eight racks or more, no rack's loss degrades both. With 20, a fifth of the affected logs lost a replica of both, by calculation |
| A log with a replica to spare orders its standby 3 to 10 s after a lost replica | No creation during the rack's seals. On 400 servers, about 160 would have started at once |
| [No new file while all replicas stall](../bugs/logs-sustain-overload.md) | At most 12 files in 20 stalls, instead of 47 |

Rejected:

- **Closing the marker in the background.** It saves a call, but acknowledged data would then depend on an open HDFS file, which the sealer and the replica scan do not expect.
- **Staying on the degraded segment until the new standby exists.** The log would never lack a standby, but each write would wait for the slowest of three nodes for those seconds.
- **Abandoning a segment at once if it left out a node of its marker.** On a noisy cluster, one delay of 300 ms would repeat the whole creation.

A NameNode with 500 ms a call lets no directory check or read lease lapse (`NameNodeLatencyTest`).

## Busy nodes

The hosts of the [wrongly fenced servers](../bugs/busy-servers-fenced.md) on 80 servers had 2 to 8% idle time. Under steady load, the hypervisor took 50 to 70%; after the power loss, replays did.

| Option | Result |
|---|---|
| A higher limit for all, or none during recoveries | Hides a delayed link, which must be found in 5 s. Not built |
| Divide each link's latency by its ends' load | A gray server among three would be hidden by a busy peer. Not built |
| Find outliers as before, and then excuse the busy ones | Chosen. A busy server still explains its neighbors' slow links, and still counts towards "too many are slow" |
| Scale the timeout of a hung process with the peers' pings | Written, and dropped: the third of three wrong fences came when peers' pings were back at 200 ms |

Three measurements keep real faults visible on a busy host: the servers' share of the processor time that the host gets, the lateness of the server's timer, and its fastest connection, which its kernel answers. The thresholds come from those hosts' samples, and are not tuned.

## What stands in the way

- With three racks, a lost rack breaks one of a log's two segments. If the periodic check of the other then takes over 600 ms, the writer discards it although it has a quorum, and waits for a new one: 5.6 s in one run with 500 ms a call on four saturated cores. It should keep that file until its replacement exists.
- A log that was created while few DataNodes ran keeps segments without a spare replica for 30 s or more.
- A host whose hypervisor delays it while it has idle time is still replaced, like any gray host.

## The adaptive timeouts of a log

A switch is useless when all DataNodes are slow, so the slow-sync timeout adapts. It doubles while switches do not help, and resets when one does, or after ten timeouts without a slow sync. While all syncs of the last four files were slow, it is at least four times the fastest of them. Twice the timeout applies to a new file's header, where it stays doubled until a header sync is fast.

If no replica of a segment has flushed a sync, the cause is likely the writer's host or all disks. For up to 4 s of that, the writer abandons no header, replaces no standby segment that is stalled too, and moves to none with fewer replicas.

The header's timeout counts only the DataNodes' time, because another file would repeat every NameNode call. A segment's [publication](../../docs/internals/log-service.md#creating-a-segment) counts only after 2 s, or if it has no responsive quorum, or a node of its marker is unresponsive. Before the writer abandons a file it makes one NameNode call, and uses the file if it has caught up by then. An HDFS file, whose first sync includes three such calls, gets three times that call's duration more, and a publication four times. An abandoned segment is not published.

After several new files have failed, the next avoids the fewest DataNodes that explain all those failures, even if it needs an evicted one instead.
