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
