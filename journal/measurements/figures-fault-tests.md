# Fault tests before 6caa28a3

No run below lost an acknowledged write, applied one twice or returned a wrong value. All ran on VMs, with new seeds. Commit `87cb2a4d` adds three fixes to `2fb949f0`, for faults that only the simulation reached.

| Test | Commit | Size | Failures | Longest heal |
|---|---|---|---|---|
| `bin/froe simulate` | `87cb2a4d` | 100,032 seeds | 1 open | under 60 s in the other seeds |
| `bin/froe chaos` on 8 cores, about half with `--ha` | `2fb949f0` | 567 faults, of which 115 stop all processes and destroy two disks; 12.7 million writes | 0 | 32 s |
| | `87cb2a4d` | 30 faults; 0.9 million writes | 0 | 25 s |
| An [independent checker](independent-check.md#check-of-sealing-in-place-packed-cells-and-gray-faults), on HA clusters of six 3-core hosts | `2fb949f0` | 56 faults: power loss, partitions, silent hosts, clock jumps, slow and destroyed disks; 1.7 million writes | 0 | 11.2 s where P4 applied; 45 s from a power loss on all hosts |
| | `87cb2a4d` | 8 faults; 0.2 million writes | 0 | 4.2 s; 31 s |

In chaos, the heal after a stop of all processes counts from their restart. The whole outage was up to 66 s in these runs.

## Extreme requests

The command is `bin/froe stress`. With `--clients 6`, three servers of 1 GB, HDFS and all clients on one 8-core VM, no server was lost and the ordinary client saw no error:

| Seed, duration | `api.costly-work-fraction` | Write p99, alone and beside | Read p99 |
|---|---|---|---|
| 31, 4 minutes | The default | 9.8 and 78 ms | 1.8 and 24 ms |
| 4, 3 minutes | 0.5, as with one table | 7.9 and 342 ms | 1.8 and 158 ms |
| 21, 9 minutes, beside a second loaded cluster | 0.5 | 42 and 976 ms | 10 and 272 ms |

On `74eb29bb`, `bin/froe simulate --seed 93000000` passed 20,000 seeds.

## Runs before 6f2306fa

| Test | Commit | Size | Failures | Longest heal |
|---|---|---|---|---|
| `bin/froe simulate --seed 110000000` | `d48f1c69` | 11,000 seeds | 2 of [one cause](../bugs/idle-log-keeps-degraded-segment.md), since fixed | under 60 s in the others |
| `bin/froe simulate --seed 120000000` | `9002e5b1` to `08af4c91` | 3,200 seeds | 1, [a slow change reader](../bugs/change-call-turns-are-unordered.md) | under 60 s |
| `bin/froe chaos --ha --duration 20m`, on 8 and 7 cores | `98007294` | 35 faults; 1.4 million writes | 0 | 26 s |
| | `74eb29bb` | 26 faults; 1.1 million writes | 1, [probably of the checker](../bugs/chaos-counts-deleted-files.md) | 25 s |
| An [independent recorder and checker](independent-check.md#check-of-rack-failures-power-loss-and-control-outages), with HA and five workers | `ae8e7e86` with `4757cf1c` | 19 faults; 156,000 requests | 3 retryable errors came too early | 11.5 s |
| The same: a lost rack, split cold, while a worker is paused, the coordinator fails over and a fenced server resumes | The same | 637 log files; 41,000 requests | 0 | 21 s |

The whole outage after a stop of all processes was up to 85 s in those chaos runs.

## Runs of 6f2306fa

No run below lost an acknowledged write, applied one twice or returned a wrong value. Each ran once, with new seeds, beside other clusters on one overloaded 32-core VM. The journal has [longer runs on earlier commits](figures-fault-tests.md).

| Test | Commit | Size | Failures | Longest heal |
|---|---|---|---|---|
| `bin/froe simulate --seed 130000000` | `6f2306fa` | 14,000 seeds | 1, [a refused query](../../docs/known-issues.md#availability) | under 60 s |
| `bin/froe chaos --ha --duration 20m` | `6f2306fa` | 58 faults; 1.3 million writes | 0 | 20 s |
| An [independent recorder and checker](independent-check.md#check-of-rack-failures-power-loss-and-control-outages), with HA and five workers | `6f2306fa` | 49 faults; 261,000 requests | 0 | 20 s from a repair |
| The same: a lost rack, split cold, while a worker is paused, the coordinator fails over and a fenced server resumes | `6f2306fa` | 649 log files; 26,000 requests | 0 | 19 s |
| Seven site failures: a rack, two power losses, no NameNode, no ZooKeeper quorum, full disks, a full store | `ae8e7e86` or `d48f1c69`, with `4757cf1c` | 79,000 requests | 0 | 15 s for the rack; power losses need `declare-lost` |

In chaos, the heal after a stop of all processes counts from their restart. The independent checker keeps the page cache through a power loss, so it would not notice a missing fsync.

The rack had log files of 16 KB, and each server split at most 320 KB/s. A run with 1,127 files at half that rate needed 94 s.
