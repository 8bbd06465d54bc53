# From the seal to the first request

## Problem

On 400 servers a rack's seals ended after 0.7 to 2.5 s, and its replays after 3.1 to 5.7 s, although each log needed about 1 MB of splitting. On 80 servers and 61 VMs, the median log was reassigned after 0.75 s and replayed after 3.8 s. The logs of that run, and traces on one machine with NameNode responses delayed by 500 ms, showed:

| Cause | Evidence |
|---|---|
| A split task opened the tail with three or four successive NameNode calls: for the missing prefix copy, the marker's length, its descriptor, and an expired list of DataNodes | 1.57 s from the seal to the split. That also exceeds `split.claim-timeout` |
| The tail passed through a claim, a worker, a report, a round of watches and a fetch | On the VMs, 12 to 30 KB of pieces took 0.3 to 2 s. A standby depended on the coordinator and on a second busy host |
| A standby closed its warm files when the owner left the routes, which can precede the assignment | With the delay, reads healed 1.7 s after writes |
| A prepared replay expired 10 s after the fence | After a slow seal, the standby loaded and fetched everything twice |
| A standby decodes up to `standby.sort-size` for each dead owner | 0.3 to 1.6 s on the VMs, for seven owners each |
| A starved server applied the coordinator's messages seconds late | The last server got its assignments 3 to 4 s after the others. Clients resent to it after backoffs of up to 250 ms |
| A first read tries the dead rack's replica | Seen in the trace. A silent one costs 150 ms |

## Decisions

- **The sealed log locates its replicas.** The seal's listing has each descriptor, so a locator costs no call, and about 400 bytes for each extent in the catalog. The standby could have got it from the owner instead, but then cold tasks would gain nothing. Looking it up at the fence would race with the rename, and add 380 clients to the NameNode's worst second.
- **A standby reads a tail of up to 8 MB itself.** Nineteen standbys then read it, instead of one worker. The read is an ordinary attempt whose output is not reported, so the planner's proof and the models are unchanged. The predicted tasks still run, as the hedge.
- **Smaller spools for small streams.** By the earlier measurements, a run costs as much to open as 22 KB cost to decode. With ten ranges the best spool is about 9 MB; with 50 it is the full size, so one machine's benchmark is unchanged. This is a computed gain.
- **Less work for each message.** A server reads 256 KB or 32 messages ahead, and sorts its standby candidates on the feed's thread. A changed owner copies one array of references. The filter of a packed change makes no call for each route.
- **A client polls an owner that lags,** instead of resending to it.

## Measurements

Single runs on four cores.

| | Before | After |
|---|---|---|
| NameNode calls from the seal to the first read | 3 or 4, and one for each data file if the assignment was late | 0 |
| Messages in turn, from the sealed log to its pieces | Claim, read, report, watch, fetch | Read |
| Seal to the standby's last piece: one crash, six servers, C1 only | 1.6 s with the delay | 0.08 to 0.09 s without it; no call is left that it could affect |
| A silent host: from the verdict to the clients' last first success | | 0.44 s, of which the seal and the read lease took 0.28 |
| A held request after a lagging owner's assignment, simulated | A backoff of up to 250 ms | Under 25 ms |
| 40 changes of 200 owners among 80,000 routes, in a new JVM; interpreted | 119; 2,284 ms | 73; 439 ms |
| The same with 50 owners each, which travel with their keys | 197; 16,737 ms | 21; 473 ms |

`bench rack --namenode-delay 500ms` with six servers healed in 4.3 s, beside a build on the same cores. Without these changes it took 7.6 s, in another run on other cores. [The run on 400 servers](../measurements/rack-heal-on-400-servers.md) has all changes together.

## What failed

- `catalog restore` checks that a sealed log is readable. With a locator it read the replicas of deleted files, and reported nothing. It now opens the path.
- I expected the linking of lambdas to explain the cold opening of ranges. A recovery loads about 250 classes on a server, at about 0.3 ms each; the gaps between them were waits for a processor. So no warm-up was added.

## What still stands in the way

- **Processors.** With four servers and nine other JVMs on four cores, a heal took 1.9 s: each standby spent 240 ms of CPU in loading its state and 70 on its event thread, beside 230 of the compiler. The heal is that of the slowest of 380 hosts.
- **Cold code:** 20 to 60 ms from the assignment to the opening, and 60 to 90 ms for a server's first read of a segment.
- **A slow replica** delays a tail by the response timeout, 150 ms, about what the read lease hides.
- **A sealer's copy of the tail** is an HDFS file, and costs one NameNode call.
- **A file that a standby has not opened yet** costs one too. A standby opens them one at a time.
- **After a power loss** the replays are cold, and take 14 s of a server's two cores on the VMs. The writes that fail meanwhile are probably those beyond `client.hold-buffer-size`. Neither was changed.
