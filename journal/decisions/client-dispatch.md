# Routing, holding and scans in the client

## Problem

One batch touches healthy, recovering and dead ranges, some on the same server. The healthy entries must not wait for the others, every buffer must be bounded, and a failure must say whether the write was applied. A forwarding server has the same problem. The options below were weighed by reasoning, and not built side by side.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Wire format to an owner | Bigtable's RPCs with headers; a service that wraps Bigtable's messages | The wrapper. The outcome is in the response, so any RPC error means "unknown", and `UNAVAILABLE` from the transport is never mistaken for the server's. Tokens travel as runs, about two bytes an entry, and conditional writes, which have no `idempotency` field, get them too. |
| Who holds a request for a recovering range | The owner, with streamed statuses; the sender | The sender. A held entry occupies no RPC and no part of its server's buffer share, and is known not to be applied when its deadline passes. One long poll for each range wakes it and raises the range's replay priority. The price is one more round trip. |
| Local requests on a server | A path of their own; the dispatcher with an in-process connection | The dispatcher. Holding, moves and deadlines exist once. |
| Scans | A stream with a server-side cursor; stateless pages | Pages. A slow client pins no file, memtable or thread, a move needs no special case, and the lease is checked once for each page. The price is one seek for each page. |
| Token identity | One client id; one for each destination | One for each destination. With one, a paused server holds back the watermark, and every range remembers every write for that time. |
| Small writes | A call for each; messages on a shared stream | The stream, which [was measured](write-throughput.md#single-rows-on-a-shared-stream). A broken stream makes the outcome of all its unanswered writes unknown, and their tokens settle it. |
| Deadlines | A timer for each call; a list with one timer | The list. Calls to owners carry no gRPC deadline either, which would add a timer at both ends. |
| Routes | A stream from one server; a long poll | A long poll, which notices a paused source in 1.5 s, before any reassignment. A source that has lost the coordinator looks idle, so a second server is asked once a second. |

## Wrong guesses

- **That all retries can be grouped by range.** A test that lost one response counted three RPCs instead of two: each range had its own jittered timer, so a batch over 200 ranges would come back as 200 RPCs, just when its server is in trouble. Failures of a whole server now share one backoff.
- **That the backoff can carry over to a new owner.** After seconds of refused connections it stood at 250 ms, which the new owner's first "not mine yet" would have added to the heal time. It restarts with each epoch.
- **That a held entry costs its bytes plus a constant.** A single-row call also holds a gRPC call, so the estimate now divides 2 KB among the entries of a call.

## Forwarding and overload, on a loaded machine

These runs shared 32 cores with other work (load average 85 to 184), so they establish no rate. Every run verified all acknowledged writes.

`bin/froe bench write --memory 1800MB --set api.forward-memory-fraction=0.1 --concurrency 48 --warm-up 10s --duration 8s`, alternately without and with `--google-client`:

| Client | Writes/s | Cluster CPU s per million |
|---|---|---|
| `froe-client` | 344,000; 529,000; 170,000 | 12.6; 16.6; 25.1 |
| Google's Java client through one server | 499,000; 127,000; 109,000 | 16.1; 35.1; 39.5 |

In a profile of the forwarding server of three (319 samples), parsing the request took 11% and serializing the entries again 17%. Forwarding entries as bytes would save part of both, and was not built.

Offered 3 million writes/s in an open loop, three servers with 2 GB heaps acknowledged 611,000/s, against 717,000/s in a closed loop a few minutes earlier. The rest failed, and the run verified every acknowledged write.

## One state machine for an operation

An operation had 19 mutable fields, which five classes wrote. `OperationStateMachine` now owns its attempts and decides what follows a rejection, without threads or timers, so its races are scripted tests. `RowSequence.Member` replaces three hooks of `Operation`, and `BufferAdmission` has the memory rules that two classes shared. We had expected to delete about 400 lines; accessors and the new types added more than the hooks took. To show that nothing else changed, 100 seeds of the simulation ran before and after, with the same totals of events, virtual time and acknowledged writes.
