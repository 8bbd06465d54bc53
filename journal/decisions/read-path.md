# Read path

Figures here are from a shared, loaded machine with 3 servers of 2 GB, one run each. The CPU times are comparable; the rates only roughly. `docs/performance.md` has the figures from an idle machine.

## Cached point reads

The first profile showed one busy thread on each server: a client had one connection, and the storage engine was 28% of that thread. The rest was mostly opening and closing an HTTP/2 stream for each read.

Small reads now travel as numbered messages on a long-lived stream, and a client opens more connections as each reaches 32 unanswered reads. Netty's leak detector, 4% of the profile, was turned off in the same step; the three were not timed apart.

| | reads/s | cluster CPU µs | client CPU µs |
|---|---|---|---|
| unary calls, one connection | 65,000 | 49 | 30 |
| streams, up to four connections | 241,000 | 18 | 15 |

Joining several reads into one message would save more, and was not tried: the benchmark's definition excludes it.

A shared stream lets one read delay others. So a client falls back to unary calls when a stream has 256 unanswered reads, and a response over 1 MB is refused and fetched on a further connection.

[Large rows](large-rows.md) needed more than that.

## Cache misses

With data 10 times the cache, a read cost 476 µs of CPU, nearly all in the DataNode protocol, on both sides. HBase paid 620 µs without short-circuit reads (and with fewer handlers), and 194 µs with the kind that needs no native library.

| option | outcome |
|---|---|
| a second cache on the local disk | not built: it only moves the point at which reads miss |
| a leaner client of the DataNode protocol | not built: the DataNode's half of the cost stays |
| Hadoop's short-circuit reads | need its native library, or open two files for each read |
| **read the local block file, kept open** | 61 µs; SSTables have their own checksums |

A file whose replicas are all remote, as after a recovery and until its next compaction, still costs the 476 µs.

## Scans

Scans had the worst ratios to HBase on the idle machine: 1.1 to 1.5. The client spent as much CPU on parsing a page into `Row` messages as the server on producing it.

| change | effect |
|---|---|
| serialize each row as it is read, into chunks that are not humongous objects; request the next page on another connection, since it waited behind the parsing of the last | none visible through the noise |
| that change grew chunks eightfold, so a 15 KB page allocated 110 KB; they now grow by half | not timed by itself |
| `visitRemainingCells`, which decodes a page in place | client CPU per row of a full scan from 0.85 to 0.40 µs, and per scan of 100 rows from 95 to 69 µs |

Afterwards, three alternating runs at a load average of 90 to 146 gave rates too noisy to use (Froe 0.9 to 2.9 times HBase). Their CPU times, cluster plus client, in µs:

| load | Froe | HBase |
|---|---|---|
| scan of 100 rows | 275, 149, 219 | 349, 344, 402 |
| full scan by 16, per row | 1.73, 1.39, 1.51 | 2.71, 2.65, 3.42 |

The server still built six objects for each row before it serialized them.

## Scans, second round

Writing entries straight into the page came with the [new page format](large-rows.md), so the two were not timed apart. The profile of an idle machine afterwards (6 servers, one run, 144,000 device scans/s):

| server, 100 µs per scan of 100 rows | % | client, 67 µs | % |
|---|---|---|---|
| seeks in three files and a memtable, mostly cache misses | 20 | system calls | 24 |
| merging and resolving cells | 19 | decoding | 23 |
| writing chunks, with the allocation | 16 | the benchmark's check | 12 |
| gRPC's copy, and the socket write | 20 | sending the request | 11 |

Outside the system calls no method has more than 6%. A single thread on the same data, without a network, takes 27 to 34 µs for that scan, and 110 to 130 µs for YCSB's 50 rows of 10 cells. With all cores busy the same code takes about twice as long.

The roofline is the machine's CPU, so the ratio to HBase is at best the inverse ratio of CPU per request, client included. That is 366 against 173 µs for a device scan (2.1), 1,005 against 660 µs for YCSB E (1.5), and 229 against 119 µs for YCSB C (1.9). What the client's application does with a row counts against both systems, and pulls the ratio towards 1. In YCSB C, parking and waking 512 threads is 40% of the client.

Unless a row says otherwise, these are from the loaded machine, where differences under 15% are noise.

| change | effect | kept |
|---|---|---|
| compare the last bytes of a key as one masked word; build a seek key only when a skip seeks | wide rows 144 to 128 µs in one thread; narrow rows unchanged | yes |
| cache an entry's offsets in its view | wide rows 168 and 186 to 117 and 130 µs; narrow rows unchanged. Without `-XX:PerMethodTrapLimit=0`, which the servers use for [heal time](heal-time.md), the old code took 120 and 156 µs | yes |
| stay on the network thread for 256 KB instead of 64 KB | half of YCSB E's scans had moved to a pool and sought again; not timed by itself | yes |
| skip the filter when hints replace it | no benchmark has a filter; not timed | yes |
| long scans on the shared streams | setting up a call for each page was about a sixth of a server's profile; not timed by itself | yes |
| a decoder of our own instead of `CodedInputStream` | 7.6 and 9.2 to 6.1 and 6.7 µs per 100 rows: 1% of a scan, for one more class | no |
| the default inlining limits | none in one thread (37 against 34 µs, 145 against 144) | no |
| 8 connections instead of 4, each busy from 16 reads instead of 32 | idle machine on a noisy host: cached reads 260,000/s against 375,000; device scans 103,000 against 106,000 | no |
| 8 connections, each busy from 32 reads | see below | yes |
| YCSB's binding checks each field as it arrives, for both systems | it had built a second map, and walked it on another thread: 40% of the client in workload E | yes |

With four connections, device scans kept 24 cores busy where HBase kept 29, and reached 141,000/s. That is one core for each connection, on which the two ends seem to take turns with a batch. With eight they reached 163,000 and 172,000/s in undisturbed phases on another VM, and 85,000 to 122,000/s in phases whose CPU per scan was up to 2.6 times as high. The two settings were not compared on one quiet machine. YCSB E gained nothing (41,300/s with both, on different machines).

The disturbed phases are most likely page faults on untouched heap, which that VM makes expensive: with `AlwaysPreTouch`, uncached reads there took 77 µs of CPU instead of 234 (one run).

### One scan at a time

A single scan waited for each page in turn, about 2.5 ms of which the owner read for 1.5. The client now cuts the rest of a range at keys that it extrapolates from the last full page, and keeps two slices in flight.

| option | outcome |
|---|---|
| the owner reads ahead | not built: a page read before its request could be stale |
| more pages ahead in later ranges | not built: it helps only ranges of a few pages |
| boundaries from the SSTable index | not built: right for any keys, but needs a further call into storage for each page |
| cut the rest in two after each full page | 1.11 to 1.20 million rows/s: the next pair waited for the decoding of the first page |
| **a sliding window of slices** | 1.67 million rows/s on an idle machine, against 1.27 million on another one before this and the shared streams |

Keys that are far from uniform within a page gain nothing, and pay two small requests for each full page.

## Google's client

The forwarding server no longer parses pages. What remains is Google's client itself, and a call for each read at both ends: on the idle machine it took 279 µs of CPU for a scan of 100 rows, against 67 µs for Froe's client, and the cluster 215 against 100. Even with a forwarding server that cost nothing, that is 2.3 times the CPU, so half of `froe-client`'s rate is out of reach for small requests on one machine. The client's session protocol would share streams as Froe's does; Froe does not implement it.

## Touched and untouched memory

The three rounds in `docs/performance.md` ran on a VM whose memory had not been touched. There, Froe's uniform device scans took 197 to 259 µs of cluster CPU, and HBase's 309 to 613. The table has an earlier single run on a VM with touched memory, with `client.read-connections=4`, LZ4 SSTables and a call for each write. Its last column has the ratios of further runs of that time, on untouched memory.

| load | Froe /s | HBase /s | ratio | p99 ms, Froe / HBase | CPU µs, Froe / HBase | further runs |
|---|---|---|---|---|---|---|
| single row, cached, uniform | 525,000 | 166,000 | 3.2 | 1.6 / 5.6 | 22 / 130 | 4.3, 4.7, 2.6 |
| single row, cached, Zipf | 528,000 | 167,000 | 3.2 | 1.5 / 6.4 | 22 / 126 | 2.3, 2.9, 2.3 |
| single row, 10 times the cache, uniform | 228,000 | 98,200 | 2.3 | 7.5 / 14.2 | 72 / 247 | 1.4, 1.6 |
| single row, 10 times the cache, Zipf | 300,000 | 111,000 | 2.7 | 6.4 / 9.0 | 54 / 205 | 2.8, 3.2 |
| last 100 samples of a device, uniform | 141,000 | 79,900 | 1.8 | 8.1 / 14.5 | 99 / 284 | 1.2, 1.6, 1.4 |
| last 100 samples of a device, Zipf | 141,000 | 79,900 | 1.8 | 8.1 / 15.9 | 95 / 283 | 2.4, 1.7, 2.4 |
| full scan, 32 at once, rows | 18,700,000 | 9,170,000 | 2.0 | | 0.7 / 1.7 | 2.0, 2.3, 2.3 |
| full scan, one at a time, rows | 1,670,000 | 782,000 | 2.1 | | 0.8 / 1.1 | 2.3, 3.5, 3.4 |
| YCSB load | 39,200 | 30,800 | 1.3 | 74 / 90 | 373 / 641 | 1.3, 1.3 |
| YCSB A: half updates | 110,000 | 47,900 | 2.3 | 14 / 48 | 90 / 428 | 1.7, 3.3 |
| YCSB B: 5% updates | 156,000 | 76,200 | 2.0 | 14 / 33 | 88 / 224 | 1.7, 1.6 |
| YCSB C: reads | 216,000 | 130,000 | 1.7 | 7.7 / 13.5 | 53 / 147 | 2.1, 1.5 |
| YCSB D: read latest | 198,000 | 86,900 | 2.3 | 12 / 32 | 55 / 184 | 2.0, 1.9 |
| YCSB E: short scans | 38,700 | 24,800 | 1.6 | 48 / 114 | 408 / 675 | 1.9, 1.8 |
| YCSB F: read, then write | 88,200 | 44,100 | 2.0 | 16 / 46 | 124 / 399 | 1.6, 1.5 |

## The faster paths

A file's row gaps are its 100 or more widest key intervals without a row, and stay in memory. With keys such as `device#time` they lie between devices, so a row or a device's newest sample is read from one file. A filter and its index partition come in one disk read, and filters are skipped while most of them match.

A read whose blocks are cached runs on the network thread. One that needs I/O, more than about 2,000 steps of cursors and filters, a row over 1 MB or more than 256 KB of rows moves to a pool. Scans stop filling the cache after 32 consecutive blocks of a file, and read ahead up to `sstable.read-ahead`. Compactions bypass the cache.

A read of four or more sources first decodes only the row keys of a [series block](../../docs/internals/formats/series.md), and its entries once it reaches one of those rows. Such a block is cached undecoded too, in about a fortieth of the space. A range that was read since its last flush or compaction loads the index of the next one's file before reads see that file.

A dense series block whose rows are single edits is decoded and cached as columns, in about a fifth of the memory of its entries. A [chunked block](../../docs/internals/formats/series.md#chunked-blocks) is cached encoded, and a read decodes only the chunks that it reaches.

A read whose filter only selects by family, literal qualifiers, column range, time range or cells per column copies cells straight from their blocks into the response. Other filters build an object for each cell.

### Batches of puts

Flushes, compactions and those copying reads move consecutive small puts of one row and family as arrays (`PutBatch`). A batch resolves nothing. It accepts only cells that are visible by their own fields, and ends before any other entry: a delete, an aggregate, a second write of a timestamp, an expired cell, or an entry over 1 KB. The ordinary resolver takes that one. After a batch of under four cells, the next attempts are spaced exponentially.

### Bulk work

A pooled read, a flush or a compaction beyond 2,000 steps, and a pooled write beyond 32 KB, offers its processor to other threads about every 0.1 ms. It waits at most four times as long as it runs, so a saturated host cannot starve it. [The journal](../measurements/figures-development.md#requests-beside-bulk-work-before-4fca32fc) has the effect.

### Scans of runs

A query reads *runs*: the timestamps and values of one row and column, as arrays. It returns exactly the cells of an ordinary scan.

- Files of version 3 decode only the selected columns, and build no entries. Other sources are copied into runs.
- The merge divides a run only where another source has a cell within it. It compares keys once for each run, and decodes sequences only if two sources have different values for one timestamp.
- Max-age and max-versions rules shorten a run.
- Rows with one sample each come as a *batch*: consecutive rows of one series block, or packed rows of a memtable, up to the next row of another source. Keys are formatted only to find its bounds.
- A caller can let the scan omit the cells below a time, up to a key. Files then skip blocks by the time bounds in their indexes. Queries use this for the newest sample of each device, and for conditions on later key fields.
- At a delete, an aggregate, a large value, a dropped row range, or a cell that an earlier GC rule may have removed, the ordinary resolver reads the rest of that one row.

A compaction of a range's oldest files gives their puts one sequence, unless the table ever had a max-versions rule. Every other entry of the range is later than all of them, so no result changes, and the sequences take no space.
