# The planning of abandoned queries blocked a server's other queries

**Found by.** An independent test of the clients, on real processes, without a fault.

**Symptom.** A query had 20 lists of 35,000 keys, each inside 20 levels of `OR` and `AND`. After two such calls had timed out, another client's sort timed out for at least 40 s.

**Cause.** `ValueRanges` merges a set of ranges at each level, and did not call the `QueryMeter`. So the planning saw no cancellation, and never gave up its turn.

**Fix.** It counts steps for each range that it merges, and the memory of each union.

**Test.** `DialectTest.derivationOfKeyRangesIsMetered`.

**Cost.** Reasoned: a query with an `OR` of long key lists reserves 144 bytes for each key during its planning.
