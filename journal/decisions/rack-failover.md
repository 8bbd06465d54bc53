# The loss of a rack with the control roles

## Problem

On 100 hosts, 6d95c1a5 healed a silent rack with the active coordinator and NameNode in 13.7 s. Healthy ranges stalled for 6.9 s, and a minute later some files had one replica. Logs had since become segments, on which nothing was measured.

## Replicas

HDFS's default policy repairs a block that has two racks within one of them, and is content with two. [The bug](../bugs/rack-loss-leaves-one-replica.md) has the fix.

| Option | Outcome |
|---|---|
| Hadoop's `BlockPlacementPolicyRackFaultTolerant` as it is | By its source, it overrides a writer that avoids a silent rack, and chooses that rack. It also never revisits the blocks of an outage |
| **A subclass that accepts the writer's nodes, and a scan when the third rack returns** | `RackPlacementIT` passes |
| Acknowledgments from three racks | Not built: with three racks, one slow node would again delay every write |

## Healthy logs

| Option for three racks | Outcome |
|---|---|
| The former rules | Simulated, without a NameNode: every run [stalled](../bugs/log-moves-to-broken-standby.md) until the NameNode returned |
| **One empty sync of the standby segment before the move** | The slowest write takes under 0.3 s in the same runs |
| Five replicas, or two in the writer's rack | Not built. The first writes a quarter more. With the second, the usual fault leaves two replicas, and each seal copies |

A real run on starved processors then stalled for 10 s again. After an abandoned header, the next file avoided that file's nodes and not those of the current one, so both segments doubled the same rack for good. A writer now compares its standby segment with the one that it would get.

## Where the time goes

The runs of [The measurements](../measurements/figures-development.md#racks), in seconds after the fault.

| | Silent, with control: 6d95c1a5 | bf901254 | Crash: 6d95c1a5 | bf901254 |
|---|---|---|---|---|
| Both standbys find the silence | | 1.05 to 1.2 | | |
| NameNode active | | 1.63 | | |
| Coordinator elected, after ZooKeeper's election | | 1.80 | | |
| Catalog sealed; coordinator active | | 1.94; 2.29 | | |
| Last server fenced | 3.07 | 2.52 | 0.05 | 0.05 |
| Sealed | 3.98 | 3.09 | 1.02 | 1.30 |
| Reassigned | 3.99 | 3.27 | 1.04 | 1.46 |
| Healed | 5.27 | 4.29 | 2.03 | 3.00 |

- **The silence was not waited out twice.** The witnesses' counts already survived a takeover. The fence follows the activation by 0.1 to 0.2 s.
- **A takeover waited for the standby's own read of the catalog,** 0.44 s in one run of `269fb805`, and then for silent DataNodes one at a time. It now cancels that read, and pings all nodes during the NameNode's transition. These were not measured separately.
- **After the fence, the processors decide.** The load alone used 2.8 of the 5 cores. In the 4.9 s of `bench split`, the compilers took 5.2 of 22 CPU s with the client's, and split, fetch and replay 2.8. With the optimizing compiler on and twice the ranges, the silent rack took 9.5 s and 42 CPU s.
- **The crash was slower than before.** The catalog's five replicas had doubled the lost rack in both segments, so the first commit waited 0.55 s for a new one. Its shared rack is now the coordinator's own.
- **A few kilobytes waited up to a second at nice 10.** The split and the fetch of what a standby lacks now have a normal priority.
- **The mirror is written once or twice between the reassignment and its publication,** 0.3 to 0.7 s here. Not changed.

A seal no longer waits 100 ms for a fourth replica once three have synced the same length, and makes two NameNode calls for each closed segment instead of five. In the simulation, with a NameNode failover of 1.5 s, the silent rack heals in under 3 s, and a crash with the coordinator in under 1 s.

## What bounds the targets

| Fault | Fixed waits | Target |
|---|---|---|
| A crash | 0.22 s of read lease | 0.5 s; 1 s for a rack |
| A silent host | That, and 1.1 s to find the silence | 1.5 s |
| With the control roles | That, and the longer of the NameNode's transition and ZooKeeper's election: 0.6 and 0.7 s here | 3 s |
| A healthy request | 0.2 s with three racks; none with four | 0.3 s |

No timeout was shortened. Only separate machines can show the rest: 20 concurrent seals on one NameNode, its transition with a large namespace, and 400 servers that reconnect.

## One policy

The rules of three NameNode detectors and of `LeaderMonitor` moved unchanged into `FailoverPolicy`, with one exception. Its first run under all combinations of faults found a cycle: without DataNodes, and on a link that loses responses, each NameNode replaced the other after 35 s. That rule now needs three DataNodes at the standby. The code is no shorter. `EpochMonitor` and the coordinator's reasons to yield stay apart, because they end a leader and choose no successor.

## Probes of consecutive triples

Six servers, and one or two adjacent DataNodes with 60 ms of disk delay that they do not report; simulated. The seconds until all are evicted:

| | One of 4, 6 or 12 | Two of 6 or 12 |
|---|---|---|
| Segments, 30 runs | 5 to 6 | 5 to 6 |
| HDFS files, before finalization | 5 to 8 | 6 to 12; none within 30 s in 3 of 14 runs with six nodes |
| The same, with new partners every six rounds | | The same 14 results |

Five bad rounds are the minimum, so the triples delay nothing on segments. In each miss on HDFS files, every log had a slow node in its pipeline. That looks like equal slowness, so no probe starts. `ProbePlanner` is unchanged.

## Replacing standby segments

Before a writer leaves a segment with a slow sync, or with a lagging or lost replica, it syncs the standby segment once. It
stays until that succeeds, and orders a replacement after 100 ms. Otherwise it could move to the segment that the rack has broken.

With 20 racks, a lost one takes a replica from two fifths of all logs, and each then needs a new standby segment. A log whose current segment
tolerates the loss of any rack orders it after a random 3 to 10 s, which leaves the NameNode to the recoveries. It orders it at once if the
current segment loses a replica, has an overdue sync or is full.

The catalog's five replicas double two of three racks. The one that both segments double is the coordinator's own.
