# One cancelled Python call closed the connection of all its client's calls

**Found by.** The independent test of the clients.

**Symptom.** Beside reads with very short timeouts, 162 to 527 unrelated increments failed in 25 s, without a fault. Two thirds of them had been applied.

**Cause.** gRPC's C core resets a stream whose headers it has not sent. Netty answers that with `GOAWAY`, as HTTP/2 requires. Google's emulator ignores it.

**Fix.** `IdleResetFilter` discards such a frame. Opening and closing the stream instead was rejected, because that also closes lower streams whose headers may still follow.

**Test.** `IdleResetFilterTest`.

**Cost.** Reasoned: one small object for each read of a connection, and a dependency on a private field of Netty.
