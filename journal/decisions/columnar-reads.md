# Columnar reads

## Problem

A telemetry team's trial on 6d95c1a5 (20,000 devices, ten doubles, a row for each day) found four costs. The fleet's last 5 minutes took 65 ms, but 1,490 ms if 0.1% of the clocks were years ahead, and 1,830 ms after a compaction. That compaction made the files 9 to 20% larger. An interleave of ten columns took 2.4 s where an alternation took 12 ms. SQL needed something else again: one column of many rows, without an entry for each cell.

The causes: only whole files had time bounds; a series block decoded all or nothing; a long column filled blocks of its own, so each column stored the row's timestamps and counters again; and only a single interval of qualifiers was pushed down.

## Options

| Option | Outcome |
|---|---|
| Time stripes within a compacted file | Not built. It restores the files of before the compaction under another name: more seeks for a whole row, and shorter runs |
| One table of edits by columns for both schemas | Not built. Long rows want ranges that are contiguous in key order, and short rows want columns across rows. One cursor would have held both cases anyway |
| **A directory in the series block, and a chunked block for long runs** | Chosen |
| Vectors shared between blocks | Not built. It would share timestamps in rows over 32 KB too, for a second read for each column |
| Bulk reads inside the entry resolver | Not built. It needs two modes, for runs and for rows, in the code of every point read |
| **A separate merge of runs, which hands the rest of a row to the resolver** | Chosen. It knows only puts and the current GC rule |
| Sums and extremes for each chunk | Not built. A query's buckets and decoding function are unknown to the writer, and a chunk decodes in about 3 µs |

**One sequence for a compaction's puts.** With devices in random order, counters took more space than the values. A compaction that resolves all history up to its last edit may give every put that sequence. Tables that ever had a version limit keep theirs: we found no failing case, but the order of writes and time-range deletes matters there, and a repeated copy of an old delete would be judged differently.

**Random numbers are columns now.** [Series blocks](series-blocks.md) left them to Zstandard, because uncached reads of one row were a quarter slower. A query of one metric then has to parse all ten. Version 3 takes that cost, for blocks with several columns of values of up to 16 bytes.

**Column filters.** The deriver computes intervals of qualifiers for each family, with unions for interleaves and for literal alternations. Disjoint ones replace the filter. Other regular expressions only skip columns, and only if the match is cheap, because that test runs outside the filter's meter. We first planned to meter it; the meter would then have charged a wide row's read time to its 5 s limit, and refused reads that passed before.

## Results

Commit ecb3d49c on an otherwise idle 32-core VM.

`FleetScanBenchmark` with 5 million two-decimal doubles in five flushes; 5% are late, 1% repeated, and one clock in a thousand is years ahead. Times are CPU ms on one thread, each the median of seven scans in one process. Version 2 is read by the same code, which separates the format's gain (first to second figure) from that of runs (second to third). The files are in memory.

| Version 2; version 3; version 3 as runs | Bytes for each value | All cells | One metric | Last 5 minutes |
|---|---|---|---|---|
| 4,000 rows of 125 samples, flushed | 1.92; 1.97 | 948; 969; 279 | 358; 359; 65 | 441; 100; 38 |
| compacted | 3.27; 1.03 | 651; 724; 64 | 178; 73; 13 | 332; 85; 59 |
| 100 rows of 5,000 samples, flushed | 2.72; 1.15 | 883; 952; 91 | 105; 94; 11 | 80; 4.4; 3.1 |
| compacted | 2.64; 1.00 | 630; 589; 69 | 48; 65; 9.5 | 17; 5.9; 6.7 |
| A row for each sample, flushed | 1.64; 1.71 | 934; 956; 841 | 894; 897; 167 | 1,007; 9.0; 6.0 |
| compacted | 1.61; 1.53 | 737; 765; 509 | 748; 774; 140 | 796; 4.4; 7.8 |

A compaction now shrinks the files, and no longer slows the time filter. Shared vectors alone took long rows from 2.72 to 1.15 bytes, and the compaction with its uniform sequence to 1.00. The directory and the bounds cost 3 to 4% in series blocks. A compaction of long rows takes 598 ns for each value instead of 427, and five minutes of one metric in them 4.0 ms instead of 0.6, because the blocks are larger.

Through a cluster, alternating with 6d95c1a5, three runs each: `bench telemetry --servers 3 --datanodes 3 --memory 4GB --ranges 12 --set flush.size=32MB --max-age 15s --duration 15s --query-duration 5s --history-devices 600`. That commit also has the new write admission.

| | 6d95c1a5 | ecb3d49c |
|---|---|---|
| Bytes for each value: a row for each day; for each sample | 2.39 to 2.40; 1.05 | 0.35; 1.04 |
| Day rows, queries/s: latest | 8,169 to 8,476 | 10,468 to 11,734 |
| an hour | 4,487 to 5,612 | 6,120 to 6,852 |
| an hour of 500 devices | 13 to 15 | 25 to 28 |
| Sample rows, queries/s: latest | 13,472 to 14,358 | 13,209 to 17,901 |
| an hour | 12,837 to 16,276 | 12,687 to 16,545 |
| an hour of 500 devices | 26 to 28 | 27 to 28 |
| Ingest, million values/s | 6.7 to 7.8 | 6.4 to 7.2 |
| Its CPU s for a million | 2.33 to 2.52 | **2.57 to 2.76** |
| Write p99 in the last 10 s of the queries, ms | 45 to 73 | **145 to 327** |
| Peak file bytes for each live byte | 1.27 to 1.29 | **1.46 to 1.52** |

We had expected cached reads of day rows to lose, since they now decode on every read. They gained. **The three bold rows are worse, and not explained.** Flushes were no slower in the benchmark above, and compactions of sample rows 14% slower.

## What remains

- **A row for each sample** pays for its key, three comparisons and the calls of the merge with every value. The profile is flat. The next step is a run that spans the rows of a dense block, with the length of each key's shared prefix, so that a query parses a key only when a field changes.
- ReadRows still decodes and caches a whole series block. It gains only from the time bounds there.
- Flushes and merges of newer files keep their sequences.
- Index entries grew by 16 bytes. In files without chunked blocks, the root index reaches its retention limit about 15% sooner.

## Tests

`FleetScanPropertyTest` compares both paths with the reference model, on late, repeated, deleted, expired, unflushed and split data in both file versions. `RowResolverPropertyTest` and `ExpiryModelTest` also read every case as runs, which adds rule changes, aggregates, crashes and merges. `SsTableFuzzTest` has blocks of both new kinds.
