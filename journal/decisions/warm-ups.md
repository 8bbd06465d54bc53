# Which warm-ups still pay

## Problem

Release 0.1.0 gained four warm-ups, each against cold code in a recovery that moved gigabytes. Standbys now run much of that code all day, so each had to be measured again.

## Method

A temporary environment variable turned off one at a time. `bench recovery` ran on one 8-core VM, with four servers, 8 million unflushed writes and 25,000 writes/s. The variants alternated. Such a VM is saturated during the recovery, so the runs vary by about 0.3 s.

| without | warm heal, s | warm, log sealed, s | cold heal, s | cold, CPU s |
|---|---|---|---|---|
| nothing | 1.73, 1.80, 1.66 | 0.30, 0.32, 0.40 | 3.27, 3.56, 3.37 | 20, 23, 21 |
| the replay of the server's own log | 1.65, 1.94, 2.18 | 0.21, 0.26, 0.30 | 4.87, 4.43, 5.02 | 33, 29, 34 |
| its touch of a quarter of the heap | 1.29, 2.00 | 0.22, 0.29 | 2.70, 3.60, 2.88 | 18, 22, 18 |
| class preloading | 1.37, 1.58, 2.11 | 0.29, 0.19, 0.26 | | |
| the coordinator's seals | 1.47, 1.70, 1.35 | 0.35, 0.40, 0.35 | | |
| all of these | 1.47, 1.87 | 0.37, 0.37 | | |

## Decisions

- **The replay stays, for cold recoveries alone.** With the full backlog on 32 cores, one cold heal took 3.68 s with it and 4.81 s without.
- **The heap touch is gone.** It gained nothing here, and `deploy` has the whole heap touched at the start.
- **The seals stay.** The 11 runs with them sealed after 0.28 s on average, and the 5 without after 0.37 s. The heal times are too noisy to show it. Bug: one failed attempt ended this warm-up for good, which happened whenever HDFS started late. It now retries.
- **Preloading stays.** It has no visible effect on the heal, but daemons now use it before they join, for their first requests.
- **The serving warm-up is gone** (255 lines). The slowest write during the first move to a server that had never had a range took 120 to 134 ms with it, and 146 to 164 ms without. Before preloading at the start, it had halved that time. My first attempt showed no difference at all, and was wrong: the benchmark's own result table was on that server.

Speculative splitting and `split.replay-delay` had been removed with the arrival of standbys, and were not rebuilt to measure them. Their best cases no longer exist in a warm recovery: the split ends before the assignment is durable, and ranges open 9 to 28 ms after it. In the full cold run above, all ranges accepted writes after 0.71 s without the delay, against 0.93 s with it in 0.1.0.
