# A sustained load of 45 minutes

[Scaling](figures-scale-development.md#sustained-load-measured) has the command and the summary. The VM's load average was 120 to 280 on 32 cores. No sample had a wrong clock, and no query used SQL. The run led to no change of the product.

## What bounds the goal of one core

A sample of 30 s in minute 13, for each server:

| Threads | Cores |
|---|---|
| Network, which also apply the writes and answer small reads | 0.36 |
| Flushes | 0.22 |
| The DataNode | 0.18 |
| Log and segment syncs | 0.12 |
| Feeding and sorting of standbys | 0.11 |
| Scans | 0.05 |
| Range maintenance, mostly checks for due compactions | 0.05 |
| All others | 0.11 |
| Sum | 1.20 |

The mean of a minute is higher, because compactions come in waves as time windows close. No item dominates, so the goal needs about a third less from several of them. A flush costs about 0.7 µs for each value: 40% of its samples unpack the memtable, 35% encode blocks, and a third of those decode each block again as a check.

**A wrong guess** was that the busy VM inflated the CPU time. An idle one took 1.6 to 1.8 cores. Those runs were short, however: their flush and compaction code was still being compiled, and a max-age of a minute makes more compactions.

## What bounds the p99

The longest log sync of a window was 80 to 450 ms and the longest collector pause 70 to 160 ms, on a shared disk and shared cores. On the idle VM they were 63 and 31 ms, and the p99 met the goal. No run of 45 minutes had an idle machine.

## Other observations

- The balancer and splits by load opened seven ranges in the first minute, and none later.
- From minute 16 on, compactions wrote 0.36 bytes for each flushed byte.
- The servers held about 16,500 descriptors for 7,700 files. With three DataNodes every file is local, to the owner and to the standby.

## Each minute

| Minute | Write p50, ms | Write p99, ms | Newest sample p99, ms | Cores of each host | Resident MB | Old generation, MB | Files | Their MB | Debt, MB |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 7638 | 11,685 | 802 | 1.76, 1.63, 1.53 | 13,706 | 1,907 | 88 | 5 | 0 |
| 2 | 8758 | 11,518 | 288 | 2.19, 1.60, 1.69 | 13,807 | 3,968 | 797 | 75 | 0 |
| 3 | 27 | 4,828 | 131 | 1.65, 1.48, 1.51 | 13,858 | 2,597 | 1,604 | 141 | 0 |
| 4 | 24 | 443 | 54 | 1.64, 1.73, 1.75 | 13,875 | 5,062 | 1,984 | 203 | 63 |
| 5 | 76 | 504 | 86 | 1.91, 1.85, 1.73 | 13,882 | 3,415 | 1,938 | 261 | 12 |
| 6 | 10 | 180 | 35 | 1.41, 1.35, 1.58 | 13,885 | 4,635 | 2,364 | 315 | 2 |
| 7 | 7 | 133 | 31 | 1.32, 1.38, 1.52 | 13,885 | 3,253 | 2,871 | 370 | 0 |
| 8 | 7 | 203 | 25 | 1.36, 1.37, 1.41 | 13,895 | 3,370 | 3,596 | 427 | 0 |
| 9 | 10 | 86 | 33 | 1.39, 1.39, 1.89 | 13,900 | 3,434 | 3,964 | 483 | 8 |
| 10 | 7 | 79 | 24 | 1.34, 1.34, 1.40 | 13,902 | 4,234 | 4,704 | 541 | 3 |
| 11 | 7 | 93 | 24 | 1.27, 1.28, 1.62 | 13,905 | 4,012 | 5,032 | 593 | 0 |
| 12 | 6 | 58 | 16 | 1.24, 1.22, 1.35 | 13,911 | 4,287 | 5,678 | 650 | 0 |
| 13 | 7 | 55 | 23 | 1.37, 1.31, 1.41 | 13,917 | 4,292 | 6,355 | 705 | 0 |
| 14 | 8 | 71 | 30 | 1.40, 1.33, 1.69 | 13,924 | 4,332 | 6,851 | 756 | 0 |
| 15 | 7 | 87 | 27 | 1.40, 1.36, 1.40 | 13,926 | 3,972 | 7,565 | 716 | 0 |
| 16 | 12 | 825 | 57 | 1.41, 1.38, 1.75 | 13,931 | 4,443 | 7,499 | 687 | 7 |
| 17 | 7 | 87 | 26 | 1.35, 1.34, 1.43 | 13,937 | 4,386 | 7,752 | 706 | 0 |
| 18 | 9 | 198 | 38 | 1.40, 1.42, 1.63 | 13,945 | 4,147 | 7,675 | 684 | 1 |
| 19 | 8 | 192 | 58 | 1.43, 1.49, 1.53 | 13,947 | 4,198 | 7,816 | 701 | 0 |
| 20 | 9 | 132 | 43 | 1.47, 1.45, 1.47 | 13,948 | 4,289 | 7,781 | 680 | 0 |
| 21 | 36 | 447 | 77 | 1.51, 1.50, 1.95 | 13,949 | 4,132 | 7,562 | 689 | 0 |
| 22 | 10 | 134 | 37 | 1.49, 1.47, 1.50 | 13,950 | 4,429 | 7,730 | 689 | 0 |
| 23 | 10 | 135 | 42 | 1.43, 1.45, 1.71 | 13,955 | 4,178 | 7,570 | 686 | 0 |
| 24 | 9 | 165 | 37 | 1.41, 1.47, 1.51 | 13,956 | 4,296 | 7,784 | 703 | 0 |
| 25 | 8 | 350 | 57 | 1.41, 1.41, 1.51 | 13,957 | 4,394 | 7,675 | 681 | 1 |
| 26 | 8 | 214 | 36 | 1.38, 1.39, 1.63 | 13,958 | 4,438 | 7,613 | 694 | 0 |
| 27 | 8 | 394 | 187 | 1.38, 1.38, 1.39 | 13,959 | 4,323 | 7,654 | 683 | 0 |
| 28 | 12 | 469 | 237 | 1.33, 1.32, 1.73 | 13,964 | 4,021 | 7,554 | 688 | 7 |
| 29 | 7 | 315 | 57 | 1.37, 1.37, 1.37 | 13,964 | 4,585 | 7,776 | 706 | 0 |
| 30 | 10 | 418 | 139 | 1.41, 1.39, 1.54 | 13,967 | 4,135 | 7,623 | 684 | 0 |
| 31 | 7 | 116 | 31 | 1.39, 1.37, 1.62 | 13,967 | 4,493 | 7,591 | 699 | 0 |
| 32 | 7 | 93 | 30 | 1.43, 1.47, 1.41 | 13,968 | 4,280 | 7,558 | 682 | 0 |
| 33 | 8 | 95 | 33 | 1.34, 1.37, 1.64 | 13,968 | 4,038 | 7,570 | 693 | 0 |
| 34 | 8 | 288 | 45 | 1.43, 1.43, 1.52 | 13,968 | 4,289 | 7,682 | 694 | 0 |
| 35 | 8 | 128 | 35 | 1.39, 1.37, 1.63 | 13,969 | 4,313 | 7,537 | 688 | 0 |
| 36 | 8 | 109 | 33 | 1.42, 1.43, 1.52 | 13,969 | 4,247 | 7,629 | 703 | 0 |
| 37 | 9 | 185 | 59 | 1.42, 1.40, 1.52 | 13,972 | 3,931 | 7,570 | 686 | 0 |
| 38 | 9 | 133 | 36 | 1.37, 1.39, 1.64 | 13,972 | 4,131 | 7,616 | 696 | 0 |
| 39 | 8 | 125 | 35 | 1.40, 1.40, 1.44 | 13,973 | 4,265 | 7,696 | 690 | 0 |
| 40 | 8 | 111 | 36 | 1.41, 1.37, 1.72 | 13,973 | 4,305 | 7,611 | 693 | 0 |
| 41 | 8 | 118 | 29 | 1.41, 1.41, 1.45 | 13,974 | 4,016 | 7,721 | 702 | 0 |
| 42 | 11 | 121 | 35 | 1.44, 1.45, 1.65 | 13,975 | 4,607 | 7,682 | 694 | 0 |
| 43 | 9 | 156 | 33 | 1.38, 1.38, 1.63 | 13,975 | 4,300 | 7,745 | 701 | 0 |
| 44 | 9 | 145 | 36 | 1.43, 1.42, 1.48 | 13,975 | 4,207 | 7,765 | 686 | 0 |
| 45 | 7 | 78 | 29 | 1.37, 1.35, 1.60 | 13,978 | 4,418 | 7,703 | 693 | 0 |
