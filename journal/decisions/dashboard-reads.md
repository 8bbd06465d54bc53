# Dashboard reads beside ingest

## Problem

Four of seven queries missed 3 times HBase's rate, and an earlier profile showed no dominant part. On an 8-core VM with three servers, most were slower than HBase's. Reads took 6% of the cluster's CPU there, while their median latency was 2 to 37 ms: they were waiting, which a CPU profile does not show.

## Changes

One run each on that VM, in queries/s, beside 60% of the run's own ingest rate. The machine was about 90% busy, and equal builds differed by up to a factor of 2, so only the first step is clear. The first and last rows had 60 ranges and hardly flushed; the others had 12 and `flush.size=16MB`.

| build | ingest beside it, million values/s | expiring table, latest | row for each sample: latest; hour; 500 devices | row for each day |
|---|---|---|---|---|
| `87119f1c` | 0.9 | 924 | 742; 3,182; 7 | 294; 537; 4 |
| steps 1 to 3 | 1.1 | 1,223 | 18,963; 3,663; 22 | 6,327; 2,772; 17 |
| step 4, and packed rows in the memtable | 1.6 | 2,660 | 13,431; 3,522; 23 | 5,447; 2,968; 20 |
| step 5, with four times the max-age | 2.0 | 1,706 | 19,219; 3,225; 16 | 3,107; 2,644; 15 |
| HBase | 0.3 | 3,102 | 5,582; 2,241; 7 | 1,892; 1,610; 4 |

1. **Reads and writes shared the client's first connection,** so a small read waited for every batch before it, in the socket and on the server's thread. Scans already used other connections, which is why the hour was faster than the latest sample. They now have separate connections.
2. A read of 500 intervals requested two ranges at a time. It now requests 16, like a read of 500 rows.
3. A single row became an object for each cell before it was serialized, which was a fifth of a daily row's cost.
4. Batches over 32 KB leave the network threads, which connections of different clients share.
5. After each flush, every concurrent read opened the new file: four RPCs. The flush now does so first, if the range is being read.
6. The latest sample of a device decoded a block in each of about 15 files, 36% of its CPU time, and the decoded blocks displaced the indexes from the cache. A merge now decodes only a block's row keys until it reaches one of them, and caches the undecoded block. This step was not timed alone.

## Rejected

| option | reason |
|---|---|
| Decode cached series payloads on network threads | No read budget counts that work. For a local replica it saves only the `pread`, 1% of a query |
| A lower priority for flushes and compactions | A move waits for a running flush, which would get a ninth of a core on a saturated machine. Not built |
| The JVM's default inlining and trap limits | 2.10 against 2.23 CPU s per million values, in one run each: within the noise, and [heal time](heal-time.md) needs the present ones |

The benchmark had measured each query for 2 s in JVMs that had never run it. It now runs all queries once before the ingest, for both systems.

## Figures before batches of puts

One run of each system on an 8-core VM, between 0.1.0 and 6caa28a3.

| Unreleased, queries/s | Froe | HBase | Ratio; target 3, **misses are bold** |
|---|---|---|---|
| Expiring table: latest sample | 2,686 | 1,196 | **2.2** |
| A row for each sample: latest | 12,221 | 3,466 | 3.5 |
| Last hour | 2,831 | 2,427 | **1.2** |
| Last hour of 500 devices | 11 | 8 | **1.4** |
| A row for each day: latest | 3,036 | 1,418 | **2.1** |
| Last hour | 1,505 | 952 | **1.6** |
| Last hour of 500 devices | 8 | 3 | **2.7** |

- Each system's queries run beside 60% of its own rate, so Froe ingests 3.7 times as much meanwhile, on a nearly saturated machine. 16 are in flight, or 2 for 500 devices. The block caches hold a tenth of the day's keys and values; the page cache holds all files.

## What bounds the hours of sample rows

They reach 2.1 and 2.5 times HBase's rate. In one run of `d48f1c69` on two cores, beside a light ingest, an hour of 60 rows cost 510 µs in the cluster and 254 in the client. A latest sample cost 87 and 40. So five sixths of the cost are for each row, and a third is in the client, which shares the cores. The same hour from a day row costs 340 and 152. SQL avoids the cells.

## Beside bulk work

Long reads, flushes and large writes [yield their processor](read-path.md#bulk-work) every 0.1 ms. That gain was not measured alone. On four saturated cores, the p99 of small requests still rose [by 2 to 20 times](../measurements/figures-development.md#requests-beside-bulk-work). [On 16 cores](../measurements/figures-development.md#requests-beside-bulk-work-before-4fca32fc), 13 of 18 cases meet the target.

- Reads miss it only in the round whose idle p99 was 1.1 ms. Beside queries and scans they stay at 3.6 to 5.8 ms, with a median of 0.4 to 0.6.
- Beside a backfill, the median write doubles too, from 2.0-2.7 to 4.8-6.0 ms. Both share one log, so a small write waits for the sync of the large ones. A second log is not built.
