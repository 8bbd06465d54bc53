# Moves of busy ranges

In a fault test on saturated cores, all 22 moves of a table's ranges failed or exceeded their timeout of 5 s.
The individual errors were not kept. That test's load alone, about 400 rows/s, did not reproduce it: its
moves took 0.4 to 0.8 s. Saturating five cores with `bench write` did.

## Causes

1. **The timeout of the last flush started far below a flush's duration.** A close suspends writes for 250 ms, and doubled that after each miss. Each miss also cost a second flush without the suspension. Where a small flush takes 1.2 s, a close needed eight flushes, and held its writes three times in vain. Now the next timeout is twice the shorter of the last two flushes, and the extra flush runs only above 1 MB. That close needs three.
2. **A paced flush slowed the flush before it.** It set the range's one rate limit before it waited for its turn. So the flush of a close, a backup or an operator could fall to 3.2 MB/s. A drain invites this, because it changes standbys, and ranges with a new standby get a paced flush. We found it by reading the code, and first took it for the main cause. Now no limit applies while an unpaced flush runs or waits.

`BusyRangeMoveTest` fails on each.

| Option for the first | Verdict |
|---|---|
| A longer first timeout | A failed DataNode or coordinator would hold the writes of a healthy range for that long |
| Derive it from the one preceding flush | That flush may be large, or may have met the same fault |
| Derive it from two, and raise it at most eightfold | Chosen. A single fault still holds writes for 250 ms |

## Measured

Three servers with 2 GB, four DataNodes and the generator shared five cores of a busy VM. The load was
`bench write --ranges 24 --devices 300000 --random-percent 20 --warm-up 10s --duration 45s`, a closed loop
of over 200,000 writes/s. Two servers were drained in turn. The times are those that the servers log for
the flushes of each close, which include splits and the balancer's moves. Each figure is one run.

| Code | Median | Longest | Over 5 s |
|---|---|---|---|
| 6d95c1a5 | 1.3 s | 7.9 s | 8 of 64 |
| The same without cause 1: `range.write-suspension-timeout=10s` | 1.2 s | 3.0 s | 0 of 33 |
| The same without cause 2: `flush.recovered-bytes-per-second=0` | 1.4 s | 5.5 s | 5 of 69 |
| `a061b62f` with both fixes and the slow start of drains reverted | 1.8 s | 5.5 s | 1 of 33 |
| `a061b62f` | 1.1 s | 3.9 s | 0 of 70 |

The whole `admin drain` command took 9 to 13 s in every run, so the fixes shorten the slowest moves, but did
not measurably shorten a drain. No drain failed, also on 6d95c1a5. The original test's faults may
therefore have been a further cause: a move fails if its destination sends no heartbeat.
