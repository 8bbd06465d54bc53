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

That does not isolate them fully. At 20,000 reads/s, with four readers of a 100 MB row in the same client (`bench read --rate 20000 --large-row-mb 100`), p50 went from 0.36 to 0.46 ms, but p99 from 4.5 to 126 ms. The cause was not found; collector pauses from the 100 MB arrays, in the client or the server, are the guess.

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

So twice HBase's rate is not shown for scans. The server still builds six objects for each row before it serializes them. Writing entries straight into the page is the next step.
