# On a slow link, one client's writes deferred each other

**Found by.** An independent check of the clients.

**Symptom.** One `froe-client` on a link of 1 MB/s wrote 45 MB to 500 rows, with server timestamps. It sent 90 MB, and 70% of its entries failed after 90 s. No fault was needed.

**Cause.** Its batches queued for 8 s, so its own earlier ones arrived after each had been sent. The range took them for writes that might have followed the client's death, and deferred the batch, which was then resent behind the same queue.

[The fix for killed clients](killed-client-replaces-successor.md) exempts a range's only sender. Any other write of the range ended that exemption, even one for another row.

**Fix.** A sender whose attempt is over 200 ms in transit gets its own keys in the table of arrival times. Other senders' writes look them up, and its own do not. `SlowSenders` has eight such senders for each range, and replaces one that has been idle for 10 s.

**Open.** A slow write that does conflict with another sender's is still resent whole. If it takes over 4 s, the longest reservation, it passes only when those writes pause.

The owner cannot tell a slow sender from a dead one until the resent write arrives. It must either refuse the row's other writers for that whole time, or defer the slow write again. A longer reservation only moves the limit, and each killed client would block its rows for as long. `BusyRowTest.completesAWriteOfAVerySlowFroeClientBesideConflictingWrites` is expected to fail, and its neighbor passes with the other writes in another row.

**Test.** `BusyRowTest.defersNoWriteOfASlowFroeClientBesideWritesOfOtherRows`, `WriteOrderTest`, and the cases of `model/write_order.pml` with `SLOW_SENDER`.

**Cost.** Reasoned. A write needs one more lookup for each of its keys and each slow sender that has written the range since its confirmation. A range without slow senders needs none.
