# A cancelled write of Google's Java client can erase a later write

**Found by.** The independent check of the [fix for the order of a cancellation](cancellation-precedes-abort.md).

**Symptom.** A program cancelled the future of `mutateRowAsync`, and then wrote the row. The cancelled delete erased the acknowledged write in 2 of about 7,600 trials, without a fault.

**Cause.** gRPC for Java can [acknowledge a ping before a queued reset](ping-ack-precedes-reset.md), so the caller lease confirms a cancelled call.

**Fix.** In part. The server confirms a caller with two pings in succession. The client's thread writes its queue between two reads, so the reset precedes the second acknowledgment.

Froe's interceptor completes it. gRPC reports a cancelled call as closed from the task that writes its reset, so no later ping is acknowledged before the reset. `AbandonedWriteInterceptor` holds the client's later writes until then, on all its channels. Not passing the cancellation on was rejected by reasoning: the server would confirm the write for as long as it is held, against the writes of every other client.

**Open** without the interceptor. The second ping relies on the client's scheduling: another thread can have claimed the queue's flush, and be descheduled for a round trip before it submits it. No frame tells the server of that. Await a write instead of cancelling it if its row is written next.

**`cancel(false)` is no cancellation.** On real processes, version 2.83.0 cancelled 500 deletes of each kind and then wrote their rows, with and without the interceptor. MutateRow, CheckAndMutateRow and `cancel(true)` of MutateRows reset every call and lost no write. `cancel(false)` of MutateRows returned true but reset no call, and 83 and 128 deletes followed the later write. The server and the interceptor see a call that is still awaited, so the interceptor [resets it when the library tells its tracer](cancelled-bulk-erases-write.md).

**Test.** `CallerLeaseTest` and `AbandonedWriteInterceptorTest`, whose `sendsTheResetFirstOnAPlainChannel` is expected to fail. It shows the order of the frames on a plain gRPC channel, and not the lost write.

**Cost.** Reasoned: each confirmation takes two round trips instead of one. A write of the Bigtable API waits for that on an idle connection and after each deferral.
