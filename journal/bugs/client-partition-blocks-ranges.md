# A client that is partitioned from one server cannot use its ranges

**Found by.** A reading of the design; shown in the simulation.

**Symptom.** `froe-client` reaches every server but one. After 85 s it still cannot write to that server's range. Other ranges work.

**Cause.** The client sends each request to the owner. The servers reach each other, so none is evicted.

**Open.** An eviction on a client's word would let one badly connected client move every range. The Bigtable API of any reachable server does serve those ranges.

One attempt added a relay. After two failed RPCs, the client sent `WriteRows` and `GetClock` to another server, which passed them unchanged to the owner. Tokens and expiry times stayed the client's, so the relay was only a delay to the [checks of late requests](../../docs/internals/late-requests.md). In the simulation, the test below then passed, as did `LateRequestTest`, `LateAttemptTest`, `ZombieServerTest` and `RandomRunTest`; none of those four aims faults at a relay. The first write took 22.5 s.

It was undone, because it fixed only blind writes. A read still ended with `UNAVAILABLE`, and conditional writes and drops had no relay. A complete one needs more than the prototype had:

- A memory budget for relayed requests and pages. A client cannot tell a broken link from a slow owner, whose load would then fill a healthy server.
- The propagation of cancellations, and flow control for rows of up to 256 MB.
- A rule for returning to the direct link, and fault tests of the relay itself.

That is a new path for every kind of request, against a bug that loses no data.

**Test.** `GrayFailureTest.writesToEveryRangeWhileClientIsPartitionedFromOneServer`, expected to fail. `writesToEveryRangeAfterClientPartitionEnds` is its control.
