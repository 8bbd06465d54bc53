# The machine test

`docs/scaling.md` has the method and the figures of `b96c9835`.

## The first run with standbys and the health view

| Fault | Result |
|---|---|
| Crash, 5.1 GB | 2.46 s: 0.79 to detect, 0.35 to seal, 0.87 for the slowest replay, 0.45 until the clients succeeded |
| Silent host, 7.1 GB | 2.7 s |
| At 100,000 writes/s: a link of 10 Mbit/s; 10% loss; 100 ms of delay | Healed after 6.6; 7.4; 7.6 s, then a p99 of 39 to 84 ms |
| The same load: a disk at 200 operations/s | Two windows of 5 s with a p99 of 430 and 570 ms, then 40 |
| The same load: a silent host with control roles, twice | 5.0 and 3.6 s |

Three findings had not shown on one machine:

- **The kernel frees a killed process's heap before it closes its sockets.** With 12 GB on these VMs that was a third of the heal. It led to the exit notice.
- **A healthy server was fenced** because its oldest unsynced record was 2 s old while its log still advanced. A stall now needs a log that makes no progress.
- **Young collections took up to 365 ms on untouched pages.** `deploy` now has the heap touched at the start.

## Open

- **The p99 follows the flushes, not the recovery.** A cluster that had reached `log.max-files` had 200 to 1,200 ms before its fault. One that had not went from 90 to 400-500 ms for about 35 s after its heal, and then back.
- **Full disks fence servers.** When all eight disks filled, the catalog's small log still synced, so three servers that could create no log file looked stalled. That should evict nobody. Each failed attempt also left a log file and an empty prefix copy, about 1.3 pairs a second on each server. [Fixed](health-under-load.md#false-alarms).
