# Idempotency tokens

## Problem

A client that loses a response must be able to resend an increment, a conditional write or a put that someone has since overwritten, without a second application (HBASE-3787). Tokens are on for every write, so they must cost little per edit on the write path and in the replay of 42 million edits, and opening a range must still read no file.

## Options

| option | why not, or why |
|---|---|
| A set of opaque tokens for the window | 250,000 writes/s for 15 minutes is 225 million tokens per server. Kept only for the API's `Idempotency` field, under a memory budget |
| Tokens as hidden cells of the row | Survives splits for free, but turns each blind write into a read |
| The last request number per client | Allows one request in flight per client |
| **Watermark plus the applied numbers above it** | Memory follows the requests in flight. Chosen |

The numbers are a sorted array of (word index, 64-bit mask). A plain sorted array shifts thousands of elements when a hot range gets batches out of order. A plain bitmap grows without bound in every range when one parked request holds the watermark back. These were rejected by reasoning, not by measurement.

## Decisions

- **The table is a mergeable value.** Replay adds records in any order, a flush saves only the changed clients, a compaction merges its inputs, a split copies and a merge unites. No step needs a protocol of its own.
- **Forgetting raises a bound.** The first plan was to drop a token after the window and to reject tokens older than the window. With two owners whose clocks differ, one drops what the other still accepts. Now the table stores the horizon up to which it has forgotten. The horizon is the creation time of what was dropped, not the clock, so a server with a wrong clock cannot make a range reject new tokens.
- **History is loaded lazily.** A token carries the highest epoch that its creator knew. If that is at least the range's epoch, no earlier owner can have applied it. Otherwise the catalog record of each file says when its newest token was created, which usually rules out the files too.
- **API tokens have their own table.** At first each was a client with one request: about 200 bytes of objects, so that the default budget lasted for about 4,500 such writes per second and server, and then refused Froe's own clients too. A table of primitives takes 27 to 54 bytes, and may use only three quarters of the budget. (These figures are computed from the layouts.)
- **Full memory must not last for the window.** With a budget of 26 KB, one simulation seed in 12,600 refused a new range's writes for 80 s: splits had copied the histories of many dead forwarders. Our first guess, copied API tokens, was a real gap (they could take the reserved quarter) but not this one. A server without room now forgets idle clients early, which is safe because forgetting raises the horizon.
- **Errors and unmatched predicates are results.** A failed increment first recorded nothing. Then a delayed copy of the request could succeed after the client had been told that it failed. It now logs an edit without mutations.

## API tokens above their memory

With 60,000 writes a second through `IdempotencyTokenInterceptor`, two servers of 2 GB filled their token memory in 65 s. They then accepted none of those writes, by the code until the tokens were 15 minutes old.

| option | why not, or why |
|---|---|
| A watermark from the interceptor | An interceptor does not learn when the library gives up an operation. Three client packages would need it, and an owner of 6d95c1a5 would read the same token differently. Rejected by reasoning |
| Slow down to the memory divided by the window | 4,000 writes a second in that set-up |
| **Evict the oldest tokens, and raise their horizon** | No client changes. A retry after the shorter retention is refused, and never applied twice. Chosen |

- A token without a start time gets a new creation time in each attempt, so no horizon can refuse it. Only tokens with a start time are evictable, which a prefix of their stored client id shows. 95 bits of the hash remain.
- The horizon became one marker for each minute, because [a clock correction lowered it](../bugs/evicted-token-applied-twice.md).
- The first plan forgot that full memory had also bounded the tokens in a log and in data files. Replays, loads and compactions now evict too, but keep the last 10 s of the previous owner.
- The same load then ran for 150 s at its full rate once the JIT compiler had finished, with 53 to 83 MB of tokens, and all writes were read back. That is one run on four cores.
- The cost: under eviction, a client whose clock is behind by more than the retention gets `FAILED_PRECONDITION`.

## Answers near the limits

| situation | answer |
|---|---|
| the creation time is more than `token.window` (15 minutes) from the server's clock | `FAILED_PRECONDITION`, or `UNAVAILABLE` while [the cluster's time](../../docs/internals/ranges.md#time) does not confirm that clock; an earlier call with that token may have been applied |
| the request is below its client's watermark | the same; the client no longer waits for it |
| tokens use over half of `token.memory-fraction` | Busy ranges evict the older half of their API tokens that have a start time, but none of the last 10 s. A write whose start time is among theirs then gets `FAILED_PRECONDITION`, also a new one from a client whose clock is behind or has stepped back |
| tokens exceed `token.memory-fraction` of the heap; for API tokens, three quarters of it | The write waits, and gets `UNAVAILABLE` at its deadline, unless the token lets the range forget others, or the range is within its equal share of an eighth of that memory |
| clients use over half of their memory | The server forgets those that have been idle for 20 s, or for as little as 5 s above 85%, and refuses older tokens of Froe's clients as expired. A write with an unanswered attempt then ends with `UNKNOWN` |
