# One view of health

## Problem

A server was fenced when its process was gone, its lock expired, or its log was stuck for 15 s. On
separate machines a silent host took 9.6 s to heal, 15 s with the control roles, and a lossy link or a
slow disk was never repaired. Every batch touches most servers, so one bad host slowed all of them.

## Options

| Question | Option | Verdict |
|---|---|---|
| Judge a server by | The latency of forwarded requests and fetches | Rejected. It depends on the request, so one expensive request would evict each owner in turn. An unanswered request only makes its peer a subject of probes |
| | Pings on the same connection, and TCP connects | Chosen. A connect needs only the kernel, so it tells a silent host from a pause, and its loss rate does not depend on the load |
| | The CPU probe | Deleted. Its gain was never measured, and it saw only the processor |
| Judge a DataNode by | Real syncs alone | Not enough. With four DataNodes in three racks, two are in every pipeline |
| | Probe files with one replica | Rejected: a lost one is a missing block, which can hold a NameNode in safe mode |
| | Probe files on chosen pipelines, only while the evidence is ambiguous | Chosen. They also cover the links between DataNodes |
| A NameNode on a silent host | Shorter ZooKeeper timeouts | Rejected: a pause would cause a failover. The waits are also serial: election, session, fence |
| | The standby becomes active without ZooKeeper | Chosen; the JournalNodes fence. With the same rule for the coordinator and ZooKeeper's followers: 12.6 and 12.0 s became 4.3 and 3.7 s. The parts were not measured apart |
| A stalled disk under the NameNode | A failover | Not built. It needs a comparison with the peer, or both exit in turn |
| | No local copy of the edits | Chosen: 33 s, the whole fault, became 0.33 s. Only beside a JournalNode. There two hosts were the guarantee before too, although the local copy could have helped a manual repair. A roll of the edit log still fsyncs a local file |
| A crash | Wait for the sockets | 0.74, 0.61 and 0.79 s with 3 GB of small pages, and 0.79 s with 12 GB on a VM |
| | A child that polls `/proc/PID/statm` and sends a datagram | Chosen: 14, 10 and 17 ms in the same runs |

Kept, although they are separate rules: the log's switch after one slow sync, hedged reads, the ping before
a file is placed, and the 2 s timeout of a piece fetch. The first three act in 150 to 300 ms and evict
nobody. The view needs seconds, because it must be sure.

## Bugs and wrong guesses

- **The refused-connection check read the error text,** which glibc translates. The exception's type suffices, once the timeout is below the kernel's.
- **The only healthy server was evicted** (simulation). Two of three were paused. The third had two bad links, and they had one each, which the score ignores. A verdict now needs a good link between two others, and a working majority.
- **An overloaded log was fenced as stalled,** on VMs at 60% of the peak, 88 s after another server's crash. Its oldest record was 2 s old for six rounds while its syncs succeeded. A stall now means no progress.
- **A hot range got its server evicted** (simulation). The request rate is a 5 s average of 2 s reports, and arrived after the verdict. Log bytes and CPU time of the last second now count too.
- **With half of the hosts slow, a few DataNodes explained all slow pipelines,** which was within the budget. The candidates are now counted before the selection.
- **A round without a baseline counted as passed,** and readmitted slow DataNodes.
- **A drained, partitioned server held forwarded requests for 9.7 s.** Requests leave a server only when it leaves the routes, so link faults now fence. Draining did not finish within 1.5 s on a lossy or a starved server either.
- **A DataNode that was cut off got no verdict.** HDFS replaced it in the probe's pipeline, and the probe then measured healthy nodes.
- **Probation after one pause** left a restarted server without ranges of a new table. One failure of a process now says nothing about its host.
- **A restarted NameNode could win a wiped ZooKeeper's election** from the active one, because only later joins looked for an active peer.

## Late routes

One client on VMs saw the new routes 0.6 s late. The cause was not traced; its only source of routes may
have been in a collection or the dying server. Clients now hold a second long poll. The gain was not measured.

## Margins

| Rule | Limit | Seen |
|---|---|---|
| Host silence, in a 0.5 s outage | 5 lost probes | 3 |
| Process silence, without a fault, at a load average of 90 on 32 cores | 2.7 s | 1.2 s, while one host's disk was stalled |
| Overload: 4 minutes of skewed writes in a closed loop, five servers on six cores | 6 bad rounds | Under 3: no `SUSPECT` |
| A 1.5 s pause | 2.7 s; 6 bad rounds | No verdict, not even `SUSPECT` |
| Bad rounds on eight VMs at 60% of the peak, with a crash and a silent host | 5 for a DataNode | One reached `SUSPECT` (3), during a recovery |

The verdict on a silent host came 1.07, 1.17 and 1.19 s after the fault. Four lost probes would save 0.2 s, and leave
0.1 s of margin over a 0.5 s outage.
[Health under load](health-under-load.md) has the later margins.

## The rules in detail

Instead of 5 consecutive bad seconds, 6 of the last 8 suffice, or 5 for a DataNode. Of two servers, the slow one is the one whose calls to the coordinator are slow too.

A slow server is drained. It is fenced if that takes over 1.5 s, or if it has over 128 MB to flush. The end of a broken link gets 30 s, and its ranges keep serving; clients are directed away from both ends meanwhile. Once it is empty it is fenced, if two others remain, which ends the requests that wait on the link.

While a server is evicted, its `/ready` and its gRPC health check fail, so load balancers leave it. Logs leave an evicted DataNode at their next sync, and reads try it last. A server whose scratch disk has been stalled for 5 s gets no new ranges.

```
$ bin/froe admin servers
NAME      INCARNATION  STATE  ...  HEALTH   EVIDENCE
server-1  10           LIVE   ...  EVICTED  11% of its connection attempts fail, against 0% of its peers'

DATANODE        HEALTH   PROBATION_SECONDS  EVIDENCE
10.0.0.11:8089  EVICTED  8                  syncs take at least 23 ms in 1 of its pipelines, against 5.6 ms without it
```

### What causes no eviction

| Case | Why |
|---|---|
| A pause of a process under 2.6 s, or a host without network for under 0.8 s | The timeouts above |
| Overload, or equal slowness | A node is compared with its peers. The 25 and 20 ms are divided by the idle share of the median host's processors, up to five times. A process may pause ten times as long as most peers' heartbeats were recently late, up to `liveness.grace-period`. A second in which more nodes look bad than the budget counts only against a partitioned minority |
| A hot range, or [costly requests](../../docs/memory.md#costly-requests) | Requests' latency is no evidence. A server's limits grow with the square of its load over the median: requests, log bytes or CPU time. For 10 s after a costly request, it counts as having four times the median load |
| A [busy node](#busy-nodes) | Its replacement would move the work, and add a recovery |
| Full disks, or another outage of HDFS | Slow and stalled logs count only while the coordinator can sync a new log file |
| A faulty witness | A bad link counts against both ends, and a server's worst link is ignored |
| A faulty coordinator | Silence counts only while it runs and hears half of the servers; if those share a rack, it must also sync its catalog. Otherwise a server needs to lose its lock, and gets `liveness.grace-period` |
| A server's first `liveness.grace-period` | It runs cold code, so it is not judged `process-hung` |
| A replay that saturates a server | Only its lock ends its silence before `liveness.grace-period` |

The budget for slow nodes is a quarter of the servers, rounded up, and a third of the DataNodes. Evictions for slowness or a partition leave a working majority of the servers, or one of two, and three DataNodes. If other failures leave the evicted servers in the majority, they all serve again. If a faulty server cannot be evicted, an evicted one that has passed 10 s of its probation returns to replace it.

`froe_health_silence_seconds_max` and `froe_health_bad_rounds_max` show how close a cluster comes to a verdict. [The journal](../measurements/figures-health.md) has those margins, and the latency under each fault, as measured on eight VMs before the log service.

### Busy nodes

A host is *saturated* while its processors are under 25% idle; time that a hypervisor takes is not idle. Its load is *transient* for 2 minutes after the start of a server or of the coordinator's term, while one of its servers has replayed edits to flush, and for 30 s after any server's fence.

| Load | The host's servers use, of the processor time that it gets | Busy are | For |
|---|---|---|---|
| Steady | A fifth | Its servers and its DataNode, if it is saturated and 10 points above the median host | 60 slow seconds; each good one restores one |
| Transient | A tenth | The same. Also each server of a saturated host, and one that uses a fifth by itself | As long as that lasts |

A busy node's pings and syncs may take 500 ms, or 20 times its peers'. A fifth of its connection attempts may be lost, and any number may be late. That does not apply to a server that is paused for half of the time, or whose fastest connection takes over 25 ms, which shows a slow network. While more than a tenth of the servers, and at least three, are being recovered, each server of a saturated host with transient load may take 2 s, without these exceptions. These rules need a finalized [version](../../docs/upgrades.md).

### Readmission

An evicted node must pass its probes for 10 s. These are heavier than usual, so that they reveal a capped link or disk on an idle host. Each further eviction doubles the time, up to 11 minutes, and each 10 minutes in service undo one doubling. The count belongs to the node's name, and survives restarts of the node and of the coordinator, but not of the whole cluster. The balancer then moves one range to a server, then two, then four. An evicted node that is stopped stays listed for an hour.

### Evidence

| Source | Traffic |
|---|---|
| Every sync of every log, timed for each replica, and the log's calls to the NameNode | None |
| Each server is the witness of four others, in alternating racks: a TCP connection and a ping | 5 of each per peer and second |
| A second connection with a timeout of 800 ms instead of 160, which tells late answers from lost ones | 5 per second and peer, for 10 s after a failure |
| Each server's processor time, that of its host, and the lateness of its timer | None |
| Connections to a random server, and to those that leave forwarded requests unanswered | 5 per second, and more while they fail |
| Temporary files under `/probes`, which tell the DataNodes of a slow pipeline apart | Only while syncs are slow or stalled, or a node is evicted |
| An exit notice. Linux frees a killed process's heap before it closes its sockets, so a small `bash` child of each server watches it | One UDP datagram to the coordinator's `node.port`. If a firewall drops it, a crash is noticed up to 1 s later |

### The control roles

| The leader | Is replaced after | Roles |
|---|---|---|
| Exits | No delay | Both |
| Has a silent host, while most ZooKeeper hosts answer. Answers that are less than 1 s late count as slowness | 1 s | Both, and ZooKeeper |
| Hangs | `lock.session-timeout`; a NameNode about 2 s more. 15 s if only a coordinator's event thread hangs | Both |
| Is on another host, and slow: it answers in over 50 ms, divided by the idle share of the standby's processors, and takes four times as long as most ZooKeeper servers | 10 of 12 s | Both |
| Gets heartbeats from fewer than three DataNodes, or from fewer than half as many as the standby. The JournalNodes relay these counts, also across a broken link | 7 s | NameNode |
| Keeps its namespace locked or its edits stalled, as on a hung disk | Two calls of `lock.session-timeout` each | NameNode |
| Reaches most JournalNodes only with small packets, as under a wrong MTU, and the standby does not have that fault. Each has them echo 10 KB a second | About 12 s | NameNode |

A standby NameNode with fewer than three DataNodes leaves a silent leader to ZooKeeper. HDFS calls leave a silent daemon after 1 s too. A new coordinator announces itself to the servers, whose connections to ZooKeeper may have failed with the same host.

A NameNode that shares its host with a JournalNode writes its edits only to the JournalNodes, so no single disk delays them. On a host of its own it also writes a local copy.
