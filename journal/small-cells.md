# Small cells

## Problem

Every benchmark wrote one 100-byte cell in a row. A real sample is ten cells of 8 bytes, and each becomes an entry with its own copy of the row key.

## Profile

One server under `bench telemetry`, on a loaded machine; 1,096 samples of Java code.

| part | share | cause | change |
|---|---|---|---|
| memtable | 27% | Each cell descended the tree. After a leaf split, each remaining cell descended again | The cells of a row share a descent until a branch divides the row. A full leaf takes all its new cells at once |
| edit encoding | 13% | | None |
| sort of the standby's runs | 11% | Entries were added in reverse, which suits versions but is the worst order for the columns of a row | Adjacent entries of a row are sorted as one, and expanded afterwards |
| admission | 7% | It asked a descriptor about each field, which took as long as parsing | A table for each message type |
| request parsing | 7% | | None |
| series encoding | 7% | | None |

In a profile of the dashboard queries, decoding series took 5%, and no part stood out.

## Cost of each value

`SmallCellBenchmark`, `98027eb6` against `18ba4b3f`: three processes at once on an otherwise idle VM.

| cells in a row | log bytes; compressed | memtable bytes | memtable ns, before; now | replay ns, before; now |
|---|---|---|---|---|
| 10 | 32; 7.9 | 83 | 449 to 472; 376 to 439 | 174 to 198; 119 to 127 |
| 1 | 74; 19.8 | 90 | 491 to 586; 548 to 582 | 116 to 123; 122 to 132 |

The memtable gained only 9%: half of its time is the rebuilding of leaves, which still grows with the number of cells. Rows of one cell lost about 5% in both parts. The gain in admission was not measured.

`bench write --concurrency 192 --warm-up 10s --duration 10s` shows no loss between those commits, in one run each: 1.04 and 1.12 million writes/s, or 1.73 and 1.81 with `standby.group-size=0`.

## What failed

Binary searches of a leaf, without the prefetch of all its entries, were meant to save cache misses. They took 354 to 583 ns for each value, against 351 to 567 with the prefetch, on a loaded machine. The prefetch stayed.

The benchmark first reported twice HBase's real size, because HBase leaves replaced files in place for two minutes. It now makes HBase archive them at once.

## The telemetry runs

Commit `e15fb43d`, alternating, with the command in [Performance](../docs/performance.md#telemetry). In the first two rounds the VM waited for its host for about 1.3 cores.

| round | million values/s, Froe; HBase | CPU s per million | p99 at 60%, ms | beside queries, each 10 s |
|---|---|---|---|---|
| 1 | 4.02; 1.83 | 3.33; 10.72 | 119; 257 | 278, 242; 1,976, 3,974, 3,894 |
| 2 | 3.75; 1.63 | 3.58; 9.85 | 58; 784 | 130, 153; 742, 1,904 |
| 3 | 3.98; 1.91 | 3.48; 10.40 | 69; 360 | 128, 97; 703, 1,949 |

The targets of 4 times the rate and a fifth of the CPU are missed. A value still costs a third of a whole 100-byte write, since it is a protobuf object, an 83-byte memtable entry and a second entry on the standby. The next step is one record for each row in the memtable and in the runs, and edits built from the request's bytes. Neither is built.

Values of mixed sizes through Google's client reach 0.85 of HBase's rate, at 1.7 times its CPU. A profile of 301 samples in a cold server showed no dominant part, and nothing was changed.
