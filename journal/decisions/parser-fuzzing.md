# Fuzzing the parsers

## Problem

Checksums catch a bad disk, but not a defective writer or bad memory before the checksum is computed. Such content reaches every owner of a range in turn, so a parser that hangs or exhausts the heap spreads the fault (I12). The earlier tests mutated content under valid checksums, but measured no allocation, used no compression for SSTables, and stopped before the resolver.

## Method

`Fuzzer` mutates valid input by seed. A parser must succeed or throw an `IOException`, and allocate at most 32 MB for an input of a few KB. Entries that a parser accepts then go through scans in both directions, point reads and both kinds of compaction.

## Bugs found

| fault | cause | fix |
|---|---|---|
| Allocations of 33 to 89 MB for a few hundred bytes, in the readers of logs, compressed pieces, standby bundles and SSTable blocks | Each allocated the stored length before decompressing; the bundle reader had no limit at all | `ContentLengths` bounds the length by the Zstandard frame header, or by the codec's largest expansion |
| A read that never ended, on a block whose entries were out of order | A seek can then move backward | Seek targets must ascend, and the rows of a reversed scan must descend |
| By reading: a time-range delete with a short value, or a range edit's type inside a column, reached unchecked array accesses | The resolver trusted the type | Both are reported as corruption |

Checking the order of all entries when a block is loaded would also have ended the loop, but costs a comparison for each entry of each uncached block.

After the fixes, 60 times the default seeds, 3.9 million inputs, passed in 148 s on one thread.
