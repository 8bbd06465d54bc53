# A scan of Google's Node client that reached its timeout ended successfully with rows missing

**Found by.** The independent test of the clients.

**Symptom.** Without a fault, 48 of 60 scans with a short timeout and a slow consumer ended without an error after at most 1,081 of 20,000 rows.

**Cause.** gRPC's server resets a call at its deadline with `RST_STREAM(CANCEL)`. A busy Node process reads that frame before its own timer runs, and its Bigtable library takes `CANCELLED` for its own cancellation. gRPC sends the same frame for `UnsentResponseLimiter`, after a failed write or marshaller, and at a forced shutdown. The shipped HAProxy configuration is in TCP mode, and resets no stream.

**Fix.** `ResetReplacer` watches each connection's outbound frames. Before any reset of an open call, it writes trailers with `DEADLINE_EXCEEDED` after the deadline, and otherwise with `UNAVAILABLE` for a read and `UNKNOWN` for every other method. The reset then has the code `NO_ERROR`. `CallSerializer` replaces a `CANCELLED` that a service passes on from an inner call.

Two options were rejected. Closing the call before its deadline does not work, because the trailers queue behind unsent rows. Another reset code arrives as `INTERNAL`, which the Java and classic Python clients retry for writes.

**Test.** `ResetReplacerTest`, whose client sends a timeout without starting its own timer.

**Cost.** Reasoned: two small objects and an uncontended lock for each call. The server now uses gRPC's internal negotiator interface, so an upgrade of gRPC may need a change of `ObservedNegotiator`.
