# Flush pacing after a heal and at the log's limit

## Problem

On separate VMs the write p99 rose 4 to 23 times for about 30 s after a heal. The target is 2. The first flush of the recovered ranges takes about as long, so it got the blame.

All runs here: four 6-core VMs with a server of 10 GB and a DataNode each, one generator, 400 ranges, 300,000 writes/s (35 to 45% of the peak) and 2,500 reads/s, with `bench distributed` and `bench fault`. The server was killed with 1.1 GB of backlog. `1f228eb8` alternated with the pacing below.

## Changes

- The flushes of recovered ranges, and of those that lost their standby, start 2 s after the last replay, when the requests that waited for the heal have completed.
- Their rate starts at a fifth of `flush.recovered-bytes-per-second`, and rises only while log syncs take at most a quarter and 1 ms longer than before. A rate in proportion to the log's growth would be highest when the cluster has the least capacity to spare.
- A flush at the log's limit used to start on credit and then ran at full speed. It now writes at the rate at which the credit grows.

The first version compared with an average that started at zero, and with the syncs of an idle log. A young, idle cluster then stayed at the lowest rate, which `RecoveredFlushTest` detected. That was corrected after these runs.

## Results

| build | p99 before, ms | p99 in each 5 s after the heal, ms | log deleted after, s |
|---|---|---|---|
| fixed 16 MB/s | 93 | 956, 705, 638, 608, 125 | 24 |
| paced | 59 | 742, 549, 587, 468, 49, 98, 96, 74, 128 | 45 |
| fixed 16 MB/s | 49 | 810, 843, 138, 549, 763 | 24 |
| paced | 48 | 621, 510, 617, 646, 304, 174, 73, 76, 83, 82, 164, 78 | 59 |

Without a fault and with `log.max-files=5`, one run each: the first round of flushes had at most 213 ms in 5 s at full speed, and 120 ms when paced. Later windows reached 122 and 224 ms, and those without flushes had 34 to 57. So a gain at the log's limit is not established.

The price of the pacing is that the sealed log stays twice as long, and a second crash in that time replays it cold.

## Wrong guess: the flush

A fifth of the rate left the first 20 s as they were, and the p99 then fell while the flush went on. Samples every 200 ms showed all disks idle for 450 ms every 2.5 s, with TCP timeouts.

The cause is the VM. On an idle one, a Python process touched 10 GB and exited. For the next 20 s, TCP connects to that VM took 50 to 210 ms, in bursts 2.4 s apart. That is the period at which Linux reports free pages to its host. A killed server frees its heap in the same way, and the DataNode beside it is still in most pipelines.

After those 20 s the paced runs had 0.8 to 2.2 times the steady p99 in one run. The other had 6.3 and 3.6 times in two windows, and then 1.5 to 3.4 times. The target is still missed.

A first run at 60% of the peak is not in the table. Three survivors of four, one of which lost 10 to 20% of its CPU time to its host, could not carry that load together with the flushes at the log's limit: the p99 stayed at 0.25 to 2.4 s.

## The first flush after a replay

Two seconds after its last replay, a server starts to flush one recovered range at a time, with many small
syncs, so that log syncs on the same disks do not wait. The rate starts at a fifth of
`flush.recovered-bytes-per-second`, and rises to all of it while log syncs take at most a quarter and
1 ms longer than before the recovery. The limit ends when memory or log space is
short, or when a move or an operator needs the flush. Until then the sealed log stays, and a second
crash replays it cold. The ranges that lost their standby follow.
