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
