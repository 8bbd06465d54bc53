# Balancing, range splits and merges

## Problem

A new server must get its share of ranges, no server may carry over 1.5 times the mean load, and an
unsplit table must spread by itself. Each move costs a flush, so a steady load must cause none.

## Choices

These were reasoned and then checked in simulation (`AssignmentTest`); the alternatives were not built.

- **One weight instead of two balancers.** A count balancer and a load balancer undo each other's
  moves. With one sum, each move narrows a gap, so the process ends. The load factor 4 and the
  tolerance of 15% give the bound: 1.15 x 5 / 4 = 1.44 times the mean load.
- **Split at a quarter of a server's mean load.** A fixed rate would be wrong for every other machine
  and workload. This limit yields four to eight ranges for each server, which moves can even out.
- **Back off when a split divides nothing.** With sequential keys the right child inherits all the load,
  and would split at every report. The test uses a range's share of the cluster's load, not its rate:
  throughput rises after a useful split, which would make the children look as busy as the parent.
- **Examine a range when its report arrives.** No timer scans all ranges.
- **Merge only ranges that once had a write.** An empty range of a pre-split table looks like an emptied
  one, and merging it would undo the user's splits before the load arrives.

## On real processes

`bench balance` puts all hot devices on one server, because hashed keys would spread them by
themselves. Its first version took the first load ratio under 1.5 as the result, which was the
load average still rising; it now takes the last ratio above it.

The parts of a range's pause, from probes in 13 handovers at 60,000 writes/s on a busy machine:

| Step | Milliseconds |
|---|---|
| Create the last flush's file | 7 to 15 |
| Write, sync and close it | 26 to 47 |
| Commit the flush | 7 to 14 |
| Commit the close, assign and open | 9 to 23 |
| Read the token history, if a write needs it | 9 to 33 |

No step dominates, and the sum is about half of the 200 ms target. One run at 300,000 writes/s had
pauses of up to 446 ms, on a VM that waited for its host; they did not recur on an idle machine. Creating the file before
the pause, and one record for the flush and the close, would save about 20 ms; neither was built.
