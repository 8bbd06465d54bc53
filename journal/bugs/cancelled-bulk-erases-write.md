# A bulk write of Google's Java client erased a later write after `cancel(false)`

**Found by.** The check of [cancelled writes](google-java-cancel-follows-ping.md). A later independent check lost 100 of 100 writes, without a fault.

**Symptom.** With Froe's interceptor, a program started `bulkMutateRowsAsync` with a delete. `cancel(false)` returned true, and the program then wrote the row and got OK. The delete erased that write.

**Cause.** The library marks the future as cancelled, but lets the call run. The interceptor and the server see a caller that still waits.

**Fix.** The library does report the cancellation to the operation's tracer, which the interceptor already gets as the operation's identity. `BatchOperation` adds itself to that tracer's children, and resets the call before `cancel` returns. The write is then abandoned like any other, also for other clients.

It sets a private field. An `ApiTracerFactory` is the public way, but it was rejected by reasoning: every existing program would stay exposed until it added a line, and it takes the place of the program's own factory. The field has the same name and type in 2.6.2 and 2.83.0.

The first fix held each later write of the same client until the conflicting entries of all open batches had their status. That protected no other client, and [serialized batches](interceptor-serializes-batches.md). `OpenBatchEntries` now does so in two cases:

- The tracer's class is unknown.
- An attempt has ended with entries that did not succeed. The library drops even `cancel(true)` if it meets the end of an attempt or the start of a retry: the inner future refuses it, and the program's future still returns true. Such entries are registered before the library sees the attempt's end, and stay until a retry omits them or the operation ends. A batch waits only for those that were registered earlier, so the waits have no cycle.

**Open.** A dropped cancellation changes nothing that an interceptor, a tracer or a server can reach, so the retry stays concurrent with reads and with other clients' writes. Without the interceptor, so does every batch after `cancel(false)`.

**Test.** The `keepsWrite` tests of `GoogleClientsIT`. `keepsWriteOfAnotherClientThatFollowsABatchCancelledWithoutAnInterrupt` failed before this fix, and `keepsWriteOfAnotherClientThatFollowsABatchCancelledAtTheStartOfItsRetry` is expected to fail. `AbandonedWriteInterceptorTest` has the waits.

**Cost.** Reasoned: a proxy object for each batch. A write that conflicts with a failed entry waits through that entry's retries and their backoff. If that row's range is unavailable, the other rows of a waiting batch wait too.
