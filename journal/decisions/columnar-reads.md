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

RESULTS

## What remains

- **A row for each sample** pays for its key, three comparisons and the calls of the merge with every value. The profile is flat. The next step is a run that spans the rows of a dense block, with the length of each key's shared prefix, so that a query parses a key only when a field changes.
- ReadRows still decodes and caches a whole series block. It gains only from the time bounds there.
- Flushes and merges of newer files keep their sequences.
- Index entries grew by 16 bytes. In files without chunked blocks, the root index reaches its retention limit about 15% sooner.

## Tests

`FleetScanPropertyTest` compares both paths with the reference model, on late, repeated, deleted, expired, unflushed and split data in both file versions. `RowResolverPropertyTest` and `ExpiryModelTest` also read every case as runs, which adds rule changes, aggregates, crashes and merges. `SsTableFuzzTest` has blocks of both new kinds.
