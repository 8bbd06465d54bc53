# A cancelled DropRowRange deleted rows after a recovery

**Found by.** The independent check of recorded histories.

**Symptom.** A drop was cancelled while its range had no owner. The rows vanished 17 s later.

**Cause.** `RowDropper` ignored the cancellation. Most methods of `FroeClient` also returned derived futures, whose cancellation stopped nothing.

**Fix.** `RowDropper` cancels its requests with its call, and starts no further range. The futures of `FroeClient` pass a cancellation on.

**Test.** `LateRequestTest.sendsNo*ThatWasCancelledWhileItsRangeRecovered`.

**Cost.** None known.
