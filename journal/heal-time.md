# Heal time

## Problem

The baseline healed a full backlog in 8.8 to 12.1 s and 236 to 293 CPU s, against an estimate of 1.2 s and 32 CPU s. The guess was that copies and page faults would dominate.

## What the profile showed

The JIT compiler did. With async-profiler on every process from the fault to the heal, C2 on the five survivors took 105 of 232 CPU s; splitting, fetching and sorting took 51. Little of that was the recovery's own code. Most of the compiled methods were Netty's and the data API's: megabyte messages took branches that small requests never had (writability changes, freeing of pool chunks), which invalidated the compiled network stack of every survivor. Healthy ranges ran in the interpreter meanwhile.

About 23 of 32 cores are busy throughout, so on one machine heal time follows CPU time.

## Steps

Single runs of `bin/froe bench recovery --after 3s` on an otherwise idle 32-core VM, with the profiler attached and without the final scan. They show directions; `docs/performance.md` has the repeated runs.

| | Change | Heal s | CPU s | C2 on servers | gRPC threads | Healthy read p99 ms |
|---|---|---|---|---|---|---|
| A | None (first run on its VM) | 11.8 | 287 | 105 | 27 | 988 |
| B | A + warm-up on the server's own log | 7.6 | 191 | 79 | 24 | 804 |
| C | B + 3 compiler threads + `AlwaysPreTouch` | 5.9 | 141 | 30 | 24 | 608 |
| D | B + less inlining | 6.4 | 143 | 29 | 26 | 896 |
| E | D + plain sockets (first run on its VM) | 7.3 | 146 | 28 | 11 | 192 |
| F | E + `AlwaysPreTouch` | 3.9 | 88 | 15 | 6 | 68 |
| G | F + no uncommon traps + 4 threads each to split and to replay | 3.9 | 91 | 15 | 6 | 38 |

The first run on a new VM also pays for the host's page faults: in E the virtual CPUs waited 246 s for the host, against 9 s in F. So A to B overstates the warm-up, and E to F overstates `AlwaysPreTouch`. E and F also include a faster sealing and log reader.

- **Warm-up.** Kept. It costs a busy server a few seconds of one thread, once. It repeats five times, because after one round the methods that run once per block were still compiled during the recovery.
- **Less inlining** (`MaxInlineLevel=8`, `InlineSmallCode=1000`, `FreqInlineSize=150`). Kept. It did not slow the load of the backlog measurably (100 s in B, 104 s in D). Fewer compiler threads gained about the same, but only delay the work.
- **Plain sockets for pieces.** Kept, with gRPC as the switch `split.bulk-streams=false`, which the simulation uses. They cost a third port. An earlier attempt, parsing gRPC responses into reused buffers, was dropped unmeasured: it would have removed garbage, but not the recompilation.
- **`AlwaysPreTouch`.** Not the default, because six servers on one machine would take 96 GB at the start. The warm-up touches a quarter of the heap instead. Clearing pages took 11 CPU s in E. On a dedicated machine, add the flag to `jvm.options`.
- **No uncommon traps** (`PerMethodTrapLimit=0`). No gain; dropped.
- **Four split threads** healed as fast as six, and the longest gap in healthy writes fell from 665 to 179 ms (with the other changes of G). Kept.
- **Second key word copied in the sequential pass.** Random loads of it were 3.5 of the sort's 6.8 CPU s in F. Not measured by itself.

With all kept changes, and without the profiler, three runs healed in 2.67, 2.89 and 3.14 s. Writes to healthy ranges still stall for about half a second, while their reads take under 80 ms; the cause was not found.

## Wrong guesses

- A first test showed 4.7 s per gigabyte for the first touch of a heap, and 0.1 s with transparent huge pages. The second JVM had only reused the pages of the first: this VM returns free pages to its host after two seconds, and a later run with huge pages took 4.2 s too.
- Early writes seemed to do nothing, since writes were accepted only at the heal. The probe sent one write while the killed process still had its socket, so that write's outcome was unknown and it rightly waited for the replay. The probe now sends new writes.
- With 1 MB values the benchmark never saw the heal, though the ranges served after 3.6 s: its own scans of 100 rows asked for 10 GB a second.

## Not built

- **Splitting before the failure is certain.** For a silent loss it would overlap the split, about half of the work, with the 4 s lock timeout. The task queue already accepts files before the seal.
- **Splitting ahead of any failure** would add the split's 15 CPU s for each 42 million writes, and a second copy of every backlog.
- **Other task sizes and fewer new owners** were not compared.
