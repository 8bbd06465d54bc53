# The HBase adapter returned wrong rows for a `FuzzyRowFilter`

**Found by.** A trial of the documented example on JDK 17.

**Symptom.** The pattern `s?#d1` matched every key of at least five bytes.

**Cause.** HBase 2.3.6 rewrites the mask's fixed positions from 0 to -1 only if `java.nio.Bits` reports unaligned access. JDK 17 refuses that reflection. The adapter 2.2.0 takes every other value than -1 for a wildcard, and sends a valid regular expression that matches everything. No server can tell that from an intended one.

**Fix.** `examples/hbase/jvm.options` opens `java.nio`, and the example refuses to start without it. The adapter 2.20.0 was not tested, because its parent POM could not be resolved.

**Test.** `GoogleClientsIT.hbaseAdapterReturnsOnlyTheRowsThatAFuzzyFilterMatches`.

**Cost.** Each program that uses the adapter needs the option.
