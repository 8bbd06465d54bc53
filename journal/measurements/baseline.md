# Baseline

The tag `baseline` is commit `84ce3b3c43618f1edcf715f7cb877ad11ef0eed4`. It is the first on which the demo and a full-backlog recovery both ran and verified every write. Nothing had been tuned. Idempotency tokens were already on; early writes were off.

Machine: one otherwise idle VM with 32 AMD EPYC cores, 128 GB and one disk for all replicas. Six servers, six DataNodes, 1,200 ranges.

`bin/froe bench recovery` (it sets `log.file-size=224MB`, and turns off the balancer and range splits). Backlog at the fault: 42.1 million writes, 6.82 GB, 30 or 31 files, 200 ranges.

| Run | Heal s | Sealed | Reassigned | Split | Log deleted | CPU s to heal | Healthy write p99 ms, before / during | Longest healthy gap ms |
|---|---|---|---|---|---|---|---|---|
| 1 | 12.12 | 0.83 | 1.10 | 4.65 | 21.5 | 293 | 79 / 1,690 | 739 |
| 2 | 8.75 | 0.84 | 1.12 | 3.89 | 16.7 | 236 | 12 / 1,545 | 1,025 |
| 3 | 10.12 | 0.94 | 1.18 | 5.04 | 19.6 | 268 | 38 / 2,124 | 686 |

`bin/froe bench write --warm-up 10s --duration 15s`, a window too short for flushes:

| Run | Writes/s | p99 ms | CPU s per million |
|---|---|---|---|
| 1 | 1,281,531 | 130 | 9.8 |
| 2 | 1,584,963 | 97 | 7.2 |
| 3 | 1,721,889 | 94 | 6.5 |

What stood out: replay on the new owners took longer than the split, and healthy ranges stalled for up to a second meanwhile.
