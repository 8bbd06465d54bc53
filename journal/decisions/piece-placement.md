# What a split task produces, and where it goes

## Problem

A full backlog is 42 million edits in 30 files and 200 ranges. They must get from the dead server's log to sorted memory on the new owners, with as few passes over the 6.8 GB as possible, and no failure on the way may lose one.

## One output for each task

One file for each log and range is 6,000 files for a server. HDFS created 545 synced files a second in the design study, so the files alone would take 11 s. A task therefore has one output with an index, and an owner makes one request to it for all its ranges.

## Recomputable pieces, soft task state

| Option | For | Against |
|---|---|---|
| Durable pieces on HDFS | Survive their worker | Three replicas of the backlog before any range opens: at the 400 MB/s of the design study, about 9 s even at the log's compressed size of 3.6 GB. Stale task state becomes a safety problem |
| Stream straight to the owner | No copy on the worker | Owners are known only after the fence, 0.6 to 1.1 s after the fault, and the split starts earlier. A second failure repeats every task |
| Worker's memory, then scratch files (chosen) | Starts at once; an owner's successor fetches the same outputs | One more copy of each byte |

The first two were rejected on these estimates, and [built later](#the-alternatives-built-and-measured). The design's first guess was durable pieces attached as SSTables.

Soft state had one trap. The coordinator tells a worker which epochs to keep. If that list lacked an epoch, its owner would get no edit, and an empty set of counters is dense. So an output remembers its filter, and the worker refuses a fetch that the filter does not cover (`ReplayTest.doesNotTrustAnOutputThatOmitsItsEpoch`).

A second trap: a range that was reassigned to the same server during a fetch asks for the same epoch again. With coverage kept by epoch, the old fetch would have counted for the new replay, whose run never saw its blocks. Coverage is kept by replay (`ReplayTest.fetchesAgainForARangeThatReturnsDuringAFetch`). Both were found by reading.

## The owner sorts

The design had workers sort each piece (80 to 120 ns an edit in its study) and owners merge about 200 pieces (190 ns), with a copy each time. Instead workers only partition, and the owner radix-sorts pointers and leaves the entries where they were decoded. The sort took 6.8 CPU s for a full backlog, or 160 ns an edit with all processors busy. Pieces hold raw log records, so tokens and counters need no format of their own.

The price is that the sort starts only when a range's last piece has arrived: 0.6 s of a 3.9 s heal. Serving from unmerged pieces would save that, but a read would search 200 pieces. A range with more than a million entries is sorted in segments as they fill, and serves from all of them.

## Over the memory budget

The design discards the pieces of some ranges and fetches them again later. Because entries carry their sequence numbers, files may overlap freely, so the owner writes its largest segment to an SSTable instead, and nothing is fetched twice. The weakness is file size: about twice the budget divided by the number of ranges. With a budget of 20 MB for 40 ranges, and 195 MB to replay on each owner, the fetch took 18 to 20 s on a heavily loaded machine; all writes were verified.

## Compression in transit

On 25 separate machines, the first rack loss took 40.7 s: each owner pulled 600 MB at about 22 MB/s, and all owners followed the coordinator's list in the same order, so they loaded the same worker at once. Pieces now travel under Zstandard between hosts, in random order. The gain of each of the two was not measured by itself.

## The alternatives, built and measured

Commit `cd1419c` has each alternative as a setting, and `56c5231` removes them. The simulation passed 150 seeds with the sorts and the HDFS placement drawn at random; streams need sockets, and ran only in the benchmark. Every run below verified all writes.

The evidence is uneven. A batch of twelve runs on the idle VM exceeded its timeout, and the results of seven were lost, among them both controls. The runs on the loaded machine vary by a factor of three or more, so they show only large losses.

**Idle VM, half the backlog, one run each.** The default took 1.90 s and 41 CPU s in an earlier batch.

| setting | heal s | CPU s | outcome |
|---|---|---|---|
| nearly all pieces in scratch files | 2.04 | 47 | memory first stays |
| two new owners instead of five | 1.96 | 42 | no difference on one machine; between machines each owner adds a network link |
| compression always | 2.62 | 62 | stays off within a host |
| log read through DataNodes (`store.local-reads=false`) | 2.00 | 46 | local reads and local tasks first stay |

**Loaded machine, a fifth of the backlog, one run each.** Three runs of the default took 1.0, 3.1 and 6.5 s, and 15, 37 and 72 CPU s.

| setting | heal s | CPU s | log split, s |
|---|---|---|---|
| durable, compressed pieces on HDFS | 5.4 | 52 | 4.9 |
| streams straight to the owners | 2.9 | 35 | 2.3 |
| tasks of 4 MB | 2.7 | 37 | 1.8 |
| tasks of 128 MB | 1.7 | 23 | 0.7 |
| workers sort, owners merge | 1.6 | 24 | 0.9 |
| workers sort, owners serve unmerged | 1.0 | 17 | 0.7 |

- **HDFS** must write three replicas before a range opens: its split ended last of all runs.
- **Streams** cannot start before the owners are known, so they lose the half second in which the default already splits. They also couple all owners: a fetch holds its thread until every owner has connected. The first two runs took 4 and 7 s, because owners asked for a few ranges at a time and ran out of threads.
- **Task size** stays 32 MB. A task of 128 MB leaves fewer than three for each thread of a full backlog. These runs do not separate the two.

**Where to sort,** in one process, in ns for each edit, with 200 pieces of 1,000 edits for each range (best of five rounds):

| design | worker | owner: decode | owner: sort or merge | total | one seek | scan |
|---|---|---|---|---|---|---|
| owner sorts (kept) | 56 | 166 | 74 | 296 | 2,200 | 10 |
| workers sort, owner merges | 304 | 96 | 318 | 718 | 3,200 | 9 |
| workers sort, unmerged | 350 | 100 | 4 | 454 | 410,000 | 261 |

Serving unmerged removes the last 0.4 s from the owner, but adds more than that to the workers, and makes a read 190 times as expensive until the flush.

**Fetch threads.** Between machines, 20 fetch threads took 1.2 to 1.9 s for 143 MB where 6 took 2.1 to 3.2 s. A log with outputs on other hosts now gets 24.
