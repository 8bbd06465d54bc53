# The Bigtable gRPC API

## Problem

A new store has no clients. Users need libraries in their languages on the first day, and must still never see a write applied twice by Froe itself.

## Options

| Option | Outcome |
|---|---|
| An API of our own | No clients. |
| HBase's RPC | Clients exist, but need `hbase:meta` and its discovery emulated. |
| **Cloud Bigtable v2 gRPC** | Chosen. Java, Python, Node and the HBase adapter ran unchanged against a mock before the design, and parsing cost 0.26 µs per entry there. |

## Wrong guesses

- **That status codes can stop a client's duplicate write.** A broken connection produces `UNAVAILABLE` inside the client, which then retries. Codes only keep the server from inviting a duplicate. Exactly-once needs a token, and no Google client sets one.
- **That Google's Java client retries with the same request object.** The first interceptor kept tokens in a weak identity map of requests and entries. A test that drops every first response and sums with `AddToCell` gave 8 instead of 4, with and without it: in emulator mode the library's own timestamp interceptor copies each request on each attempt. The operation's tracer, a call option, is the one object that all attempts share. Entries are then matched by content. Two equal entries in a batch need different tokens, and a retry of one of them must get the token that was not acknowledged, so the interceptor also reads the responses.
- **That the emulator is an oracle for aggregates.** The random comparison failed on a min family. After the inputs 7, 82, -5 and 3 the emulator returns 3 for both min and max: it keeps the last input. Only sums are compared.

## Bugs found

| How it showed | Cause | Fix |
|---|---|---|
| Simulation: a server acknowledged a write after it was declared dead | It was paused with requests in its buffers, resumed, and forwarded them to the new owners. Its own log was never involved, so nothing told it that it was fenced. | A forwarded write needs the read lease before it is sent and after it is answered. |
| Separate machines: with one server's clock an hour ahead, its writes failed permanently | The owner's refusal of a token's time was passed on as `FAILED_PRECONDITION`, although Froe had made the token a moment earlier. | A refusal of Froe's own token is retried until the deadline. A caller's token still fails at once. |
| Review of the forwarding fix | A fenced log's failure can have a `ConnectException` from the NameNode as its cause, which the dispatcher reads as "never sent". | The lease failure is replaced by one without a cause. |
| Review | 32 read threads could each build two copies of a 256 MB row. | Rows over 8 MB move to a pool of two threads. Twelve concurrent reads of a 200 MB row on 4 GB heaps then ended in 4 results and 8 retryable errors, and no server failed. |
| Review | Every scan waits for its client after each response, so a memory bound on waiting scans evicted healthy ones. | Below three times the budget, only a scan that has waited for a second is evicted. |
