# Standby replay

## Problem

A crash with a full backlog healed in 3 s on one machine and 5.9 s on eight. Four fifths of that read, moved and sorted 6 GB that had been final for minutes. The targets were 0.7 and 1 s.

## Unsorted or sorted

Variant A keeps unsorted edits on the standby. After the fault it decompresses, decodes and sorts them, at about 400 ns each: 17 CPU s for 42 million, or 0.6 s on 28 idle cores. It also allocates 1.4 GB on each new owner. Detection, the seal and the client leave it about 0.3 s, so it could not meet the target, and I did not build it by itself. That is an estimate, not a measurement.

Variant B sorts ahead, and serves from the runs. It contains A: a spool that is not sorted yet is replayed like pieces, so an overloaded standby degrades to A. Runs are ordinary SSTables, which gives checksums, filters and the block cache for nothing. A smaller backlog was not measured again; the design study put it at 250 more disk bytes for each edit, against about 70 for a run.

## Decisions

- **The owner chooses, and the standby reports.** No catalog record is needed, and a new coordinator learns everything from the first heartbeats. The price: each owner must [rebalance](standby-rebalancing.md) its own standbys. The dead server's own rack gets none of its ranges.
- **Each update states a base and a last counter.** A late start, a skipped record and a flush then all mean the same: the base rises. The last counter proves the end, which dense counters do not.
- **Positions are the writer's file and length.** A sealer's copy has other offsets, so it counts as uncovered and is split whole. It is one sync long.
- **A damaged run is replayed again in place.** The design asked for a new epoch. But a range that cannot flush cannot close, so that meant halting the server. A run is a function of the sealed log, so it is swapped between two flush attempts instead.
- **Pushed over gRPC.** A bulk stream opens a connection for each request, which with TLS is 19 handshakes a second.

## Steps

`bench recovery` with the full backlog, on an idle 32-core VM:

| change | heal, s | suspected | reassigned | replayed | CPU s |
|---|---|---|---|---|---|
| cold (`b723fb2`) | 3.35, 3.29, 2.99 | 0.08-0.12 | 0.40-0.47 | 2.99-3.35 | 72-78 |
| standbys | 0.94, 1.02 | 0.18 | 0.49-0.51 | 0.76-0.86 | 13-14 |
| + replay during the read lease (`c8b9f32`) | 0.85, 0.81, 0.72 | 0.15-0.21 | 0.46-0.55 | 0.56-0.64 | 13-15 |

The replay was not free, as I had assumed: 50 ranges have 2,600 runs, whose tokens and indexes took 120 to 180 ms to read in cold code. So it now starts at the fence. Moving the lease wait to the new owner would hide as much, but changes a safety rule; a hint does not.

Eight 8-core VMs, one run each, with ranges that have files and with the balancer on. The VMs' speeds differ by up to a factor of two. Writes were not read back in these runs.

| build | backlog | writes/s | lag | heal, s | detected | sealed | slowest healthy request, s |
|---|---|---|---|---|---|---|---|
| first version | 5.1 GB | 680,000 | | 2.46 | 0.79 | 1.09 | 1.1 |
| + early replay, linked files, small slabs | 3.2 GB | 770,000 | | 1.22 | 0.40 | 0.84 | 0.8 |
| the same, cold | 3.3 GB | 770,000 | | 6.14 | 0.15 | 0.66 | 3.4 |
| + an exit is reported before the heap is freed | 3.9 GB | 580,000 | 3.5 MB | 1.12 | 0.02 | 0.37 | 1.2 |
| the same cluster's second crash | 1.8 GB | 580,000 | 4.4 MB | 0.51 | 0.05 | 0.21 | 0.8 |
| + heap touched at the start | 4.3 GB | 1,070,000 | 5.0 MB | 0.98 | 0.08 | 0.43 | 1.0 |
| the same | 4.8 GB | 700,000 | 1.0 MB | 0.59 | 0.02 | 0.29 | 0.6 |
| the same, first flush at 6 MB/s | 3.6 GB | 700,000 | 1.7 MB | 1.21 | 0.03 | 0.73 | 0.9 |

The backlogs of the second and third row were read 30 s before the fault, and had grown by about 0.4 GB.

## Floor

A read lease with its margin is 0.22 s. Detection, the fence, two catalog syncs and the client's first write add about 0.08 s, so the floor is about 0.3 s. The best full run took twice that. What varies is the sealer's copy of the tail, 0.1 to 0.5 s under load: when it outlasts the lease, the split and fetch of the tail follow it in the open. The client then needs 0.1 to 0.2 s to get its held requests through.

## Steady cost

In a profile, the owner spends 270 ns for each edit, 155 of them in Zstandard, and the standby's sort about 600 ns: 8% of a write's 11 µs.

| measure | without | with |
|---|---|---|
| eight VMs, peak writes/s, two clusters at once | 1,289,000 | 1,283,000 |
| eight VMs, CPU s in 30 s at 60% of it | 375 | 370 |
| one machine, CPU s to load 78 million writes, without the heal | 1,150, 873, 799 | 1,054, 953, 1,011 |

The first run on that machine also paid for its host's page faults. The other two pairs give 9% and 26% more, so they neither confirm nor refute the limit of 15%.

## Comparison with 0.1.0

`v0.1.0` and `18ba4b3f` alternated on one 32-core VM. Each run was `bench recovery`, `bench write` and, if time remained, `bench scan`, with the options in [Performance](../../docs/performance.md). No run lost a write or returned a wrong answer. Each backlog was 42.1 to 42.2 million writes and 6.80 to 6.81 GB.

| runs 1 / 2 / 3 | `18ba4b3f` | `v0.1.0` |
|---|---|---|
| virtual CPUs' wait for the host, s | 7 / 399 / 331 | 18 / 1,162 / 336 |
| heal, s | 0.751 / 0.634 / 0.590 | 2.789 / 4.163 / 3.465 |
| suspected, s | 0.028 / 0.027 / 0.012 | 0.097 / 0.110 / 0.091 |
| sealed, s | 0.204 / 0.211 / 0.183 | 0.427 / 0.717 / 0.538 |
| reassigned, s | 0.332 / 0.337 / 0.317 | 0.604 / 0.801 / 0.629 |
| writes accepted, s | 0.561 / 0.601 / 0.590 | 0.982 / 1.225 / 0.920 |
| CPU s of the heal | 15.9 / 12.7 / 11.9 | 64.9 / 69.8 / 71.7 |
| CPU s with the load | 1,105 / 1,081 / 1,073 | 1,070 / 934 / 822 |
| standby lag, MB | 1.43 / 1.50 / 1.61 | |
| split, MB | 3.4 / 3.2 / 0.7 | 6,898 / 6,897 / 6,889 |
| healthy ranges: longest gap, ms | 119 / 109 / 117 | 194 / 144 / 147 |
| their write p99 before, ms | 149 / 27 / 18 | 14 / 45 / 79 |
| their write p99 during, ms | 122 / 169 / 173 | 239 / 239 / 180 |
| their read p99 before, ms | 9.3 / 5.2 / 4.6 | 3.4 / 10.1 / 4.2 |
| their read p99 during, ms | 50 / 75 / 72 | 27 / 50 / 31 |
| recovered ranges: read p99 before, ms | 5.9 / 6.4 / 12.7 | 2.4 / 9.3 / 3.6 |
| their read p99 after, ms | 6.3 / 8.3 / 10.5 | 4.1 / 6.8 / 5.6 |
| writes, 1,000/s | 1,720 / 1,349 / 1,462 | 2,311 / 1,791 / 1,897 |
| write p99, ms | 195 / 258 / 268 | 124 / 178 / 169 |
| CPU s per million writes | 11.2 / 13.1 / 12.3 | 6.5 / 7.6 / 7.2 |
| reads, uniform, 1,000/s | 462 / - / - | 510 / 293 / - |
| reads, Zipf | 479 / - / - | 512 / 289 / - |
| device scans, uniform | 130 / - / - | 145 / 96 / - |
| device scans, Zipf | 134 / - / - | 146 / 94 / - |
| full scan by 32, rows | 18,741 / - / - | 20,264 / 14,078 / - |
| full scan by 1, rows | 1,377 / - / - | 1,539 / 1,112 / - |

**A write costs about 5 µs more, where the profile above attributes 0.9 µs to standbys.** [The CPU cost of writes](write-cost.md) has the causes.

The earlier figures, of `c8b9f32` (warm) and `b723fb2` (cold):

| Unreleased | Warm | Cold | Target |
|---|---|---|---|
| **Heal, s** | **0.72 to 0.85** | 2.99 to 3.35 | 0.7: **missed**; cold as in 0.1.0: **missed in two runs** |
| CPU s until then | 13 to 15 | 72 to 78 | |
| Lag of the standbys at the fault, MB | 1.9 to 2.4 | | |
| Split by the survivors, MB | 1.3 to 4.2 | 6,900 | |
| Healthy ranges: longest gap in writes, ms | 95 to 125 | 89 to 123 | 1,000 |

## Without the tail copy

`2fb949f0` healed in 0.629, 0.533 and 0.519 s on one machine, with 12.6, 10.8 and 11.3 CPU s. [The machine test](../measurements/machine-test.md) has the steps.

- **A cold heal is still slower than in 0.1.0:** 3.54 against 3.19 s in one pair, and 86 against 77 CPU s. In profiles of a fifth of the backlog, the survivors' threads took these CPU s, new and old: compiler 3.7 and 3.4, fetch 2.5 and 2.4, split 2.0 and 1.7, network 1.9 and 1.6, sort 0.5 and 0.6. No item stands out. I moved the standbys' counter tracking out of the split's loop and spared the token history some copies; neither was measured alone, and the pair above includes both. On eight machines a cold heal takes 3.5 instead of 5.9 s, with 4.5 instead of 5.9 GB.
- **With 1 MB values the benchmark measured its own probes.** At `de84faf2` all ranges served after 0.43 s, but the heal took 2.55 s. A round of probes moves 400 MB, and another began every second. With an interval of 4 s, `2fb949f0` served after 0.39 s and healed after 0.83 s. The interval and the other changes were not separated.

## Bugs and surprises

- **One update for each call overflowed the queue.** A standby's network thread also executes writes, so a call can take hundreds of milliseconds. On a loaded machine 62 MB queued, and the owner replaced a healthy standby. A call now carries all queued updates.
- **Unlinked scratch files seem to delay detection.** Suspicion took 0.15 to 0.21 s with standbys and 0.08 to 0.12 s without. The kernel frees an unlinked file when its process exits, so the files now keep their names. That was not measured alone, and freeing the heap turned out to cost more.
- **Write-back in bursts.** In two of five runs the write p99 before the fault was 140 and 190 ms instead of 20, with reads unaffected. I blame the kernel's write-back of the runs, which are now forced every 4 MB. Not measured alone.
- **A large slab starts a collection.** The slowest standby of the first run on VMs paused for 166 ms on a humongous allocation. Segments now use small slabs for their first 4 MB.
- **First-touch page faults** gave 158 of 744 young collections more than 100 ms, against 3 of 1,125 with the heap touched at the start. `deploy` now turns that on. The start took no longer.
- **Nice 10 is wrong for a warm replay.** On a saturated machine, opening 40 prepared ranges took 547 ms of waiting. They now open at normal priority.
- **Filters in the block cache.** A point read of 60 runs spent half of its time on cache lookups, on the network thread. The runs now keep their filters.
- **After a takeover** the seal could end before any standby had reported, and the whole log was split for nothing. A test of the task count found it.
- **The p99 after the heal is not solved.** It is 220 to 700 ms until the log is deleted, against 70 before the fault. A first flush of 6 instead of 16 MB/s changed nothing, and no range moved. The time before the fault has no flushes, though: one cluster's ordinary flushes at the log limit, a minute after its recovery, gave 200 to 650 ms.

## What was removed

- **Speculative splitting** split closed files, which standbys now cover. For a cold silent loss it had gained 0.4 s of a 4 s wait that is now about 1 s. Not measured again.
- **`split.replay-delay`** gained writes 0.1 s against a busy replay, which a warm recovery does not have.
- **Pieces over gRPC.** Only the simulation used them. It now runs the bulk streams' callers over its own network, because gRPC had cost healthy ranges far more in [the earlier comparison](heal-time.md).

The warm-ups were [measured later](warm-ups.md). The second crash above shows what cold code still costs: its ranges opened 4 to 31 ms after their assignment, against 100 to 360 ms after a first crash.

## Spools and runs

The standby appends updates to a spool file. After `standby.sort-size` of one owner, a low-priority
thread turns the spool into one run for each range: an SSTable with every entry and token. A
recovery must decode the open spool, so a stream with fewer than 40 ranges, and fewer than 64 runs in
each, is sorted sooner in proportion, from a quarter of that size. A run is
dropped when the base passes it, which a flush causes. Runs fill files of about `sstable.sync-size`,
and each file is written back after 25 s, so edits that are flushed sooner never reach the standby's disk.

A standby keeps its ranges' data files open, so that its first reads need no NameNode. It does so
until the assignment, or for 30 s after the owner's death. For 10 s after the fence, its reads try the
replicas in the owner's rack last, because they may be silent.

## The steps of a replay

A replay takes the standby's runs as they are, and reads their tokens and filters. Of a run that is
partly flushed, it copies the rest, and it copies a range's runs after the first 256. It keeps only the tokens of the last `token.window`. It decodes the spools and the pieces, drops counters that it already has, and sorts
pointers to the entries in segments of at most a million. An owner fetches each output once for all
its ranges, in random order, and compressed from another host. With more than 16 watches of the
outputs, the coordinator answers them in rounds, at about 5,000 a second, and at once when a split ends.
