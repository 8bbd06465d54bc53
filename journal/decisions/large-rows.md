# Large rows and slow scans

## Problem

At 20,000 small reads/s, four readers of a 100 MB row raised the p99 of the small reads from 4.5 to 126 ms, and in another run from 3.0 to 20 ms. Collector logs of the second run showed two causes:

- **The benchmark.** The large readers shared the measuring JVM, whose collector paused for 15 to 30 ms several times a second. The owner's pauses were mostly 4 ms. The large readers now run in a process of their own.
- **One buffer for the row, at each hop.** The owner copied the row into a humongous array, which started a collection, and then into gRPC's buffers; nothing bounded the responses that waited there. A forwarding server parsed the whole page on a network thread, and encoded it again as chunks. It did that for each page of a slow scan too.

## Options

| option | outcome |
|---|---|
| continue a row in the next page | not built: the pages would be different snapshots of the row |
| keep a cursor open, and read as the client accepts | not built: a slow client would hold files and memtables, and filters need the whole row |
| **read the row at once, into small parts, and send those at the client's pace** | built |

The parts are serialized `ReadRowsResponse` messages. Unlike nested `Row` messages, chunks need no size of the whole row in advance, so cells go straight from blocks into 64 KB buffers. A large value is not copied: its chunks refer to its block. A forwarding server sends the parts on as they are, which removed its parser and its encoder.

Large rows share the budget of stalled scans. Because they are now read far faster than they are sent, a dozen readers would evict each other, so a read waits up to 1 s for the budget.

## Results

The p99 of small reads in ms, one run each of `bench read --large-row-mb 100 --slow-scans N`:

| machine, rate, N | code | alone | beside slow scans | beside the large row | large row, MB/s |
|---|---|---|---|---|---|
| loaded, 3 servers of 4 GB, 10,000/s, 60 | before | 5.7 | 129 | 7.5 | 922 |
| the same | after | 3.2 | 1.9 | 9.2 | 157 |
| idle, 6 servers of 8 GB, 20,000/s, 120 | after, with 256 KB buffered | 2.1 | 2.0 | 4.6 | 1,265 |

- The slow scans take ten responses a second, and responses were four times as large before, so the old code also moved three times the bytes.
- With a separate reader, the old code's p99 beside the large row was no worse than the new code's on the loaded machine. The gain there is bounded memory, which `LargeRowTest` checks.
- At 157 MB/s the row exceeded the whole budget, so its reads took turns, and each waited for gRPC's buffer to fall to 32 KB. That threshold is now 256 KB.

## Pages and slow clients

A scan is a sequence of pages of `api.page-size`, and the owner keeps no state between them. A page holds serialized `ReadRowsResponse` messages, which a forwarding server passes on unparsed. Froe's client sends each request as a message on a long-lived stream, and opens up to `client.read-connections` connections to a server as load grows. A forward scan without a row limit requests two pages of a range at once; it guesses their boundaries from the keys of the last full page.

| case | what protects other requests |
|---|---|
| a page over 1 MB | It travels in a call and on a connection of its own, in messages under 1 MB, as fast as the client accepts them. Values over 32 KB are not copied into the page |
| a row over 8 MB | Two threads on each server read such rows, and 16 reads may wait; further ones are retried. Each waits up to 1 s while unsent rows exceed `api.scan-memory-fraction` |
| a client that is slow or stops | It holds a few pages, and no thread or file. Above `api.scan-memory-fraction`, the call that has stalled longest ends with UNAVAILABLE, and its client resumes it |

A client that holds rows of 100 MB delays its own other requests, through its collector's pauses. [The journal](../measurements/figures-development.md#reads-beside-a-large-row-or-slow-scans) has the measurements.
