# The event thread's costs after a takeover, and thread starts

## Problem

On 80 real servers, each step of a recovery after a takeover took about 170 ms. A rack's seals started about 200 threads, 20 of them from the event thread, which waits until each has had a processor.

## Measurement

`FullSizeRecoveryTest`'s silent rack at 400 servers, with a temporary timer of thread CPU time around each event, C1 only, and JFR. Health reports and their rounds took most of the thread, half of that in sorted maps of node names. Each reconnection, each heartbeat before the clocks' quorum, and each report with earlier verdicts visited all servers.

## Changes

None changes a verdict or the order of events.

| Change | Work that it removes |
|---|---|
| A pool of 16 threads or more prefers an idle thread | One thread start for each task until the pool is full. Smaller pools keep their queue |
| The seals' pool keeps 24 threads | 20 thread starts on the event thread |
| Concatenations compile to `StringBuilder` | The classes that each one generates at its first use. Not measured |
| The sessions count their endpoints and clocks | About 600 passes over all sessions in a takeover |
| Statuses are rebuilt only for a new server or a restored verdict | Up to 800 passes over all servers |
| Links and load ratios are in hash maps, and ties are broken by name as before | Four searches of a sorted map for each peer of each report |
| A probe's partners are selected by rank | A sort of all DataNodes for each suspect, in every round |

## Not built

- **A queue in which a recovery's events pass heartbeats.** An assignment needs its standbys' first heartbeats, and one that passed them would wait for a retry of 100 ms.
- **Less work for a death.** In `RackLossTest` it takes 8 ms for 200 ranges, and its profile is flat.
