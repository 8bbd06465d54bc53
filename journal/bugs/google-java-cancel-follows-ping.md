# A cancelled write of Google's Java client can erase a later write (open)

**Found by.** The independent check of the [fix for the order of a cancellation](cancellation-precedes-abort.md).

**Symptom.** A program cancelled the future of `mutateRowAsync`, and then wrote the row. The cancelled delete erased the acknowledged write in 2 of about 7,600 trials, without a fault.

**Cause.** gRPC for Java can [acknowledge a ping before a queued reset](ping-ack-precedes-reset.md), so the caller lease confirms a cancelled call.

**Fix.** In part. Draining the write queue fixes the order only on Froe's own channels. So the server now confirms a caller with two pings in succession. The client's thread writes its queue between two reads, so the reset precedes the second acknowledgment.

**Open.** That relies on the client's scheduling: another thread can have claimed the queue's flush, and be descheduled for a round trip before it submits it. No frame tells the server of that. Await a write instead of cancelling it if its row is written next.

**Test.** `Http2PingerTest`. `WriteQueueDrainerTest.sendsTheResetFirstOnAChannelWithoutADrainer` is expected to fail. It shows the order of the frames on a plain gRPC channel, and not the lost write.

**Cost.** Reasoned: each confirmation takes two round trips instead of one. A write of the Bigtable API waits for that on an idle connection and after each deferral.
