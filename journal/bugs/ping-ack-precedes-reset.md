# A cancelled `callServer` erased a later write

**Found by.** The independent check of the [fix for the order of a cancellation](cancellation-precedes-abort.md).

**Symptom.** A program cancelled a MutateRow that it had sent with `FroeClient.callServer`, and then wrote the row. The cancelled write erased the acknowledged one in 12 of 15,307 trials, without a fault.

**Cause.** The caller lease assumes that a client acknowledges a ping behind its cancellations. gRPC for Java queues a reset for the connection's thread, but that thread acknowledges a ping as soon as it reads it. The acknowledgement could thus confirm a call after its cancellation and the later write. A proxy recorded that order for 3 of 3 losses.

**Fix.** `WriteQueueDrainer` writes the queued frames of a connection of `GrpcTransport` before it acknowledges a ping of the lease. Deferring the acknowledgement to a task would not suffice: another thread can have claimed the queue's flush without having submitted it. The fix does not reach [Google's Java clients](google-java-cancel-follows-ping.md), which create their own channels.

**Test.** `WriteQueueDrainerTest`. On real processes, none of 16,663 cancelled calls then erased a write. That is weak evidence: the race depends on scheduling, and a control without the fix on the same cores lost none either.

**Cost.** Reasoned: one short-lived object for each read of frames. The client now depends on two package-private methods of gRPC and one private field of its Netty, as the server already does on that field.

**Later.** `callServer` now uses [the interceptor](google-java-cancel-follows-ping.md), and its cancelled future completes only with the call's status. That needs no private member of gRPC, so `WriteQueueDrainer` is deleted. Its test moved to `AbandonedWriteInterceptorTest`.
