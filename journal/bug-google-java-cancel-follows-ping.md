# A cancelled write of Google's Java client can erase a later write (open)

**Found by.** The independent check of the [fix for the order of a cancellation](bug-cancellation-precedes-abort.md).

**Symptom.** A program cancelled the future of `mutateRowAsync`, and then wrote the row. The cancelled delete erased the acknowledged write in 2 of about 7,600 trials, without a fault.

**Cause.** gRPC for Java can [acknowledge a ping before a queued reset](bug-ping-ack-precedes-reset.md), so the caller lease confirms a cancelled call.

**Tried.** Draining the write queue fixes the order, but only on Froe's own channels. The server could require a second ping, sent after the first acknowledgement, because the client's thread normally runs its tasks in between. That was not built: it changes the lease's protocol, adds a round trip to each deferral, and relies on the client's scheduling. Await a write instead of cancelling it if its row is written next.

**Test.** `WriteQueueDrainerTest.sendsTheResetFirstOnAChannelWithoutADrainer`, expected to fail. It shows the order of the frames on a plain gRPC channel, and not the lost write.
