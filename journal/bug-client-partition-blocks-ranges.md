# A client that is partitioned from one server cannot use its ranges

**Found by.** A reading of the design; shown in the simulation.

**Symptom.** `froe-client` reaches every server but one. After 85 s it still cannot write to that server's range. Other ranges work.

**Cause.** The client sends each request to the owner. The servers reach each other, so none is evicted.

**Open.** No fix has been tried. An eviction on a client's word would let one badly connected client move every range. Sending through another server would be a new path for requests, which must keep their [expiry and order](../docs/internals/late-requests.md). The Bigtable API of any reachable server does serve those ranges.

**Test.** `GrayFailureTest.writesToEveryRangeWhileClientIsPartitionedFromOneServer`, expected to fail. `writesToEveryRangeAfterClientPartitionEnds` is its control.
