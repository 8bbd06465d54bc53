# The speed of queries

## Problem

[SQL](sql-engine.md) had been measured only on compacted day rows. Production data is in several files and a memtable, with late and repeated samples. On such *live* data, the hourly mean of a fleet cost 153 ns of CPU for each value with day rows, and 1,370 ns with sample rows. VictoriaMetrics needs 43 ns, and QuestDB 42 to 53.

## Changes

CPU ms for each query, on 43 million values and four Xeon cores of a busy host. Each is one run; one build varied from 575 to 723. The first row ran beside a compilation. The changes within a row were not measured separately.

| Live data | Day rows: hourly mean | latest | Sample rows: hourly mean | latest |
|---|---|---|---|---|
| 97f906be | 660 | 638 | 5,907 | 5,850 |
| d28c92e0: batches of dense and packed rows, keys on demand, skipping by time, arithmetic on arrays | 692 | 258 | 2,310 | 646 |
| A merge by timestamp, reused arrays of numbers, a template for packed rows | 438 | | 1,942 | |
| 3f59df50: batches from blocks with repeated writes. Also has late samples in segments, from 2081c192 | 262 | 71 | 708 | 233 |
| The same, compacted | 141 | 50 | 398 | 106 |

**One skip for two uses.** A scan may omit the cells below a time, up to a key. The newest sample of a device sets that time for the rest of its keys. A rejected key field sets it to infinity. Taking each device's first row instead would be wrong, because nothing ties a key's time to its cells' timestamps.

**Parts of a range.** With fewer ranges left than `query.pages-per-server`, a page also returns a key that halves its remainder. The gain was not measured.

**Long computations.** Operators cannot be suspended, so a task that exceeds a slice keeps its thread but gives up its slot, and takes turns with at most 63 others. Restarting it in another pool, as reads do, would lose a state that no token holds. This is tested in the simulation only.

## Wrong guesses

- We expected dense blocks to be the rule. A flush keeps both writes of a repeated sample, so at 1% about 38% of the blocks of 48 rows are not dense. `DenseProjection` reads them in batches, but opening one costs about three times as much.
- We expected decoding to dominate day rows. Key comparisons in the merge, and seeks among late samples in the memtable's tree, took 40%.
- The JVM's default inlining and uncommon traps gained nothing: 808 ms in one run.

## What bounds the misses

Half of VictoriaMetrics' time is 21 ns for each value.

| Miss | Bound |
|---|---|
| Aggregates of day rows: 33 ns compacted, 53 to 61 live | Decoding the timestamps and values takes about 22 ns, two thirds of it in serial Rice codes. That is the roofline of this format. Only bit-packed streams, or sums for each chunk and hour, can go below it. Live data adds the merge of eight sources |
| Sample rows: 92 ns compacted, 164 to 209 live | A block has 48 to 96 rows, and its directory, keys and stream headers cost more than one column. A memtable row costs about five cache misses, whatever its time |
| The last minutes and the latest values, against QuestDB | Froe is ordered by device, and spends 10 to 18 µs on each. QuestDB is ordered by time, and reads only the end |
| A filtered product, and thresholds, against QuestDB | Its columns are uncompressed, in 6.8 GB. Three of the product's four hours are in Froe's memtable, which stores whole samples |
| 10-minute means, 3 times VictoriaMetrics' time | In a profile with 1,000 devices, reading the runs is 40% of the query's CPU time. Creating and serializing the groups is 22%, one thread's merge of them before `HAVING` 22%, and planning each page again 8%. Reading alone takes over the peer's whole CPU time, which is a quarter of Froe's |
| 7 times ReadRows instead of 30 | The baseline is eight parallel filtered scans with `froe-client` on loopback, at 517 ns. A thirtieth of that is below the cost of decoding |
| One device's day: p50 2.0 to 4.0 ms | A flat profile with sample rows: reading 21% of the request's threads, planning on both sides 18%, the network 19%. A plan cache would gain at most that 18%. One device's hour, with a 24th of the samples, already takes 1.5 to 2.2 ms |

## On 504 million values

[Three rounds on 8 cores](../measurements/figures-development.md#sql-queries-before-4fca32fc) confirm these bounds. The hourly mean of day rows costs 40 to 51 ns for each value, against 34 to 44 in VictoriaMetrics and 37 to 46 in QuestDB. ReadRows was not measured at this size.

A query used only four cores. On 72 million values and 8 cores, `08af4c91` ran twice with each value of `query.pages-per-server`:

| p50, ms | 4 | 8 |
|---|---|---|
| Hourly mean of the fleet | 107; 118 | 51; 50 |
| Top 10 devices | 106; 119 | 50; 51 |
| 10-minute means above a threshold | 135; 138 | 85; 101 |
| The latest value of each device | 34; 39 | 24; 26 |

The default stays 4, because the effect of 8 on the p99 of other requests is not measured. Even at half of its time, the hourly mean would only equal QuestDB's.

## Open

- Rows whose selected values are not 8 bytes long, packed rows of changing lengths, and ranges with an uncompacted drop or GC rule change are not read in batches.
- With `-Dfroe.fuzz-scale=7`, seeds 4 and 6 of `QueryFaultTest` fail its precondition: the queries end before the last move. Their answers are right.
