# Assumptions about gRPC, ZooKeeper and the Bigtable API

## Problem

The simulation replaces gRPC and ZooKeeper by what Froe assumes about them, so it cannot find a wrong assumption. The code was therefore read against the source of gRPC 1.85.1, ZooKeeper 3.9.6, Curator 5.9.0, RE2/J 1.8 and Google's Java client 2.83.0, and against the comments of the Bigtable protos. No fault below had shown in a run.

## Faults

Each test fails without its fix.

| Effect | Wrong assumption | Fix | Test |
|---|---|---|---|
| A read with `((a?){1000}){45}` throws `StackOverflowError`. On a read thread that halts the server, and the retry goes to the next owner | That RE2/J, like RE2, needs a bounded stack | The overflow is `INVALID_ARGUMENT`. A limit on operators would be exact, but would refuse long lists of alternatives that work | `CompiledFilterTest.rejectsRegexThatOverflowsTheStack` |
| `(?i)\x{1c80}` occupies a network thread forever | That RE2/J has RE2's Latin-1 mode. It accepts any code point, and its case folding does not end for some | An escape above `\x{ff}` is refused | `CompiledFilterTest.rejectsRegexWhoseCaseFoldingNeverEnds` |
| Some expressions pass the size limit and expand without a bound | That quoted text is one instruction, an empty group none, and that flags are an atom | They are counted as RE2/J compiles them | `CompiledFilterTest.rejectsInvalidFilter` |
| A GC rule of 48 nested unions is accepted, though the coordinator's message that takes it to every server exceeds protobuf's 100 levels | That what parses in a request parses in every message | A depth limit of 40 | `TableDecisionsTest.rejectsGcRuleThatProtobufCouldNotParseInRoutes` |
| After a hung machine is reset, a caller that connected to it meanwhile does not reach its endpoint until TCP's keepalive, 2 hours by default | That gRPC limits a handshake. It has no such timeout, and its keepalive starts with the first stream | Keepalive without calls. The connect timeout is shorter, because only its failure proves that nothing was sent | `SilentPeerIT` |
| A shared stream stalls for `client.attempt-timeout` after 2^31 responses: every 6 hours at 100,000 a second | That `request(Integer.MAX_VALUE)` is unlimited | Responses are requested in groups of 4,096 | `SharedStreamTest` |
| An error that quotes long row keys or names arrives as `INTERNAL`, without its message. From 10 KiB it also closes the connection | That trailers have no limit. It is 8 KiB, after percent-encoding | The middle of a long description is removed | `GrpcTransportTest` |
| A filter of about 50 nested chains ends the read stream that it shares, on each retry until its timeout | That the owner can parse what it must refuse | The sender checks the depth | `ReadStreamTest.rejectsFilterThatProtobufCannotParseWithoutBreakingTheStream` |
| A server whose `node.host` has an underscore starts, but no channel to it can be created | That gRPC accepts every name that resolves | It refuses to start | `GrpcTransportTest.refusesToListenAtHostThatNoChannelAccepts` |
| A MutateRows call that is cancelled while it waits for its table's routes is applied later | The cancellation was checked after the first attempt | It is checked before | `BigtableServiceTest.dropsBatchThatIsCancelledWhileItWaitsForItsTable` |
| An aggregate with the `ordered_code_bytes` encoding is created, and returns big-endian values | That `Int64` has one encoding | `UNIMPLEMENTED` | `TableDecisionsTest.rejectsAggregateThatIsNotBigEndian` |
| UpdateTable's operation has no `UpdateTableMetadata` | That it is optional | It is set | `TableAdminApiTest` |
| After one failed SASL exchange, as while the KDC is down, a process never reaches ZooKeeper again | That Curator replaces every dead ZooKeeper client. It does not after `AUTH_FAILED` | The lock service replaces it, once in each session timeout | `CuratorLockServiceTest.connectsAgainAfterFailedAuthentication`, without a KDC |

## Assumptions that hold

These were read, and not run.

| Topic | Finding |
|---|---|
| gRPC's retries | `disableRetry` also turns off transparent retries. Only a failure to connect counts as "not sent" |
| Stream ids | At their end one call fails, and the channel opens a new connection. Shared streams continue on the old one |
| Keepalive | Servers permit a ping every 5 s, with or without calls. A fixed flow control window turns off gRPC's own bandwidth pings. No limit on resets applies |
| Flow control | The connection's window refills by itself, so a stalled stream does not block others |
| Observers | Each call is used by one thread at a time, except for `request`, which is thread-safe. Each streaming response has a cancel handler |
| Google's Java client | The chunks and `last_scanned_row_key` satisfy its state machine and its resumption, in both directions. It does not retry changes of tables. Each operation has its own tracer, also without metrics, so no two share a token |
| Filters and mutations | They follow the proto comments |
| ListTables | 10,000 names fit in 4 MiB |
| Curator | It repeats no operation, and each reconciler reads before it writes, so a lost reply is harmless. A stale follower cannot win the election's compare-and-swap |
| ZooKeeper | A wiped server refuses a client that has seen a later zxid; the client then expires its own session. Nodes and listings are far below 1 MB |

## Not changed

- `froe admin` repeats a call after `UNAVAILABLE`. A repeated `fence` can hit the server's next incarnation, and a repeated `move` without a destination moves the range again. Each costs time only.
- A refused connection is recognized by the word "refused", which the C library can translate. In such a locale a crash is detected by the lock's expiry instead.
- All routes travel in one message of at most 257 MiB. Nothing bounds their sum over tables; three tables with the largest allowed `initial_splits` would exceed it.
- An existing ZooKeeper may grant another session timeout than `lock.session-timeout`, and Froe does not report that.
- The differences from Cloud Bigtable that remain are in `docs/api.md`.
