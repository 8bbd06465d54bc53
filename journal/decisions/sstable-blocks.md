# SSTable blocks and codecs

## Problem

Blocks trade disk and write bandwidth against the cost of a cache miss.

## Measurement

`SsTableBenchmark`: four files of 500,000 telemetry entries (144 bytes, 50 of them random) in a file store in memory; CPU nanoseconds. One run each, all at once on an otherwise idle VM. The three LZ4 scans should be about equal, so times are uncertain by about 30%.

| codec, block | file bytes per entry | flush, per entry | full scan, per row | uncached read | cached read | cached scan of 100 |
|---|---|---|---|---|---|---|
| none, 16 KB | 145.8 | 261 | 229 | 36,348 | 3,512 | 20,244 |
| LZ4, 4 KB | 75.5 | 344 | 224 | 19,941 | 3,568 | 23,593 |
| LZ4, 16 KB | 73.5 | 451 | 308 | 41,991 | 3,359 | 18,671 |
| LZ4, 64 KB | 73.2 | 433 | 217 | 117,645 | 2,911 | 18,919 |
| Zstandard 1, 16 KB | 65.0 | 598 | 337 | 63,255 | 3,597 | 19,384 |

The uncached read has no cache at all, so it also loads a filter from each file and an index partition.

## Choice

Blocks hold entries in the memtable's encoding, with no prefix compression: a flush is a copy, a read returns views of the block, and the codec removes the repetition on disk. The price is a cache that holds keys in full.

LZ4 halves the bytes that HDFS writes three times, and Zstandard saves a further 12%. We first chose LZ4, because Zstandard made a miss cost 50% more. Most of that was [the creation of a native context for each block](write-throughput.md#codecs-again). With reused contexts it costs 3 µs more per block, so Zstandard is the default, and `sstable.codec=lz4` suits a cluster that uncached reads limit. With 4 KB blocks a miss costs half, but the index is four times as large and a short scan needs more blocks, each a round trip where the replica is remote. `sstable.block-size=4KB` suits point reads of data far larger than memory.
