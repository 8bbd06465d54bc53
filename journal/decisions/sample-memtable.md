# Appended samples in the memtable

## Problem

Only a row's first edit was packed. With a row for each device and day, every later value was an entry with its own copy of the key, and an insertion into the tree: 70 bytes against 32 for a row for each sample. A scan missed the CPU cache for each cell. In production the last three hours are unflushed, so that is what most queries read.

## Options

| Option | Outcome |
|---|---|
| Pack later edits too | Not built. A read of one cell would unpack every edit of its row |
| An array for each column | Not built. A write would touch ten cache lines, and store its timestamp and counter ten times |
| Sort late samples into the array | Not built. Readers take no lock, so each would copy the array, or each read would sort |
| **Segments of whole samples, for edits that are newer than their columns** | Chosen. Everything else stays in the tree, and the two are separate sources of the ordinary merge |

A segment has one list of columns. An edit with another list starts a new segment of capacity 1, so a device that sometimes omits a metric wastes little. Qualifiers that never repeat would cost a column and a segment each; a row may therefore add one column for each repeated one, after the first four.

## Results

`FleetScanBenchmark` on ecb3d49c, with the method of [columnar reads](columnar-reads.md): one memtable of a million values, with keys of 30 bytes.

| Entries; samples; samples as runs | Bytes for each value | All cells, ms | One metric | Last 5 minutes |
|---|---|---|---|---|
| 4,000 rows of 25 samples | 82; 23 | 167; 188; 93 | 70; 33; 26 | 174; 89; 34 |
| 100 rows of 1,000 samples | 84; 20 | 147; **320**; 62 | 21; 20; 10 | 9.6; 5.3; 5.0 |

A ReadRows of all cells of long rows takes twice as long, because it builds each entry and merges two sources. The cost of a write was not measured by itself.

## Where it was weak

[Batches of puts](put-batches.md) later removed the first two weaknesses.

- The 5% of late samples are entries. They take a fifth of the memory, and divide the runs at every twentieth cell, which is most of a scan's time.
- One sample dated far ahead sends its row's later samples to the tree until the next flush. So does a backfill in descending time.
- A row with exactly two edits of ten values takes about 1 KB more than its values, which is more than its entries did.
- Standby runs and replays still expand every later edit.

## Packed entries and samples

An edit of several puts, with at most 16 KB of entries, is stored as one **packed entry** if it is the first edit of its row in a memtable or a standby run. That entry holds the row key once and the mutations as the log has them. A cursor unpacks it and merges its cells with the row's other entries, so no read or data file sees it.

A later edit of that row is a **sample** if it only puts up to 1,024 values, of 32 bytes or less on average, all at one timestamp. A copy of its key for each value, which a replay makes, may take four times the edit. The memtable appends it to a *segment*: an array of its row, without keys.

| sample | storage |
|---|---|
| late | A copy of its segment replaces the original. Each appended cell pays for 32 copied ones |
| repeated, too often late, or behind one that is dated far ahead | The next of three sets of segments, which reads merge; after the last, entries |
| with new columns | Segments, up to 2,048 columns, if the row repeats its columns, or if the sample has 16 cells and rows share their qualifiers. Otherwise entries |
