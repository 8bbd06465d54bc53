# An extended lease outlasts the client's delay of 1 s

**Found by.** A review of the promises.

**Symptom.** A client with Froe's interceptor or `froe-bigtable` abandons a write, gets its status 1 s later, and reads the row. The write is applied after that read. It needs a round trip of over 100 ms, a call of several megabytes or an expired attempt, and a write that is delayed inside the cluster.

**Cause.** The server [extends the lease](../../docs/internals/late-requests.md#the-caller-lease) by what it measures. The client does not learn that, and [its delay](delayed-write-follows-read.md) is constant.

**Failed attempt.** We limited the extension for round trips to 400 ms. The test passed, but `BusyRowTest.completesDistantDeleteBesideCommutingWrites` got `DEADLINE_EXCEEDED` at round trips of 0.8 and 5 s: a lease that is shorter than its two pings has expired when it is granted. So no constant delay covers every client that can write. A complete fix must tell the client the lease, or the server the delay, which changes the protocol. A wait until the call's deadline would delay the retries after each crash by that long.

**Test.** `LateRequestTest.ignoresDropWithAnExtendedLeaseAfterALaterReadOfItsRow`, expected to fail. `ignoresDropOfANearbyClientAfterALaterReadOfItsRow` passes with the same steps on a fast link.
