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

The first two were rejected on these estimates and not built. The design's first guess was durable pieces attached as SSTables.

Soft state had one trap. The coordinator tells a worker which epochs to keep. If that list lacked an epoch, its owner would get no edit, and an empty set of counters is dense. So an output remembers its filter, and the worker refuses a fetch that the filter does not cover (`ReplayTest.doesNotTrustAnOutputThatOmitsItsEpoch`).

A second trap: a range that was reassigned to the same server during a fetch asks for the same epoch again. With coverage kept by epoch, the old fetch would have counted for the new replay, whose run never saw its blocks. Coverage is kept by replay (`ReplayTest.fetchesAgainForARangeThatReturnsDuringAFetch`). Both were found by reading.

## The owner sorts

The design had workers sort each piece (80 to 120 ns an edit in its study) and owners merge about 200 pieces (190 ns), with a copy each time. Instead workers only partition, and the owner radix-sorts pointers and leaves the entries where they were decoded. The sort took 6.8 CPU s for a full backlog, or 160 ns an edit with all processors busy. Sorting on workers was not built. Pieces hold raw log records, so tokens and counters need no format of their own.

The price is that the sort starts only when a range's last piece has arrived: 0.6 s of a 3.9 s heal. Serving from unmerged pieces would save that, but a read would search 200 pieces. A range with more than a million entries is sorted in segments as they fill, and serves from all of them.

## Over the memory budget

The design discards the pieces of some ranges and fetches them again later. Because entries carry their sequence numbers, files may overlap freely, so the owner writes its largest segment to an SSTable instead, and nothing is fetched twice. The weakness is file size: about twice the budget divided by the number of ranges. With a budget of 20 MB for 40 ranges, and 195 MB to replay on each owner, the fetch took 18 to 20 s on a heavily loaded machine; all writes were verified.

## Compression in transit

On 25 separate machines, the first rack loss took 40.7 s: each owner pulled 600 MB at about 22 MB/s, and all owners followed the coordinator's list in the same order, so they loaded the same worker at once. Pieces now travel under Zstandard between hosts, in random order. The gain of each of the two was not measured by itself.
