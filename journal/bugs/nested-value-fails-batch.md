# One deeply nested entry failed other clients' writes

**Found by.** The independent test of clients.

**Symptom.** An array nested 48 times made all forwarded writes to its owner fail with `UNKNOWN` for 30 s.

**Cause.** Forwarding added a level beyond protobuf's limit. The owner closed the shared stream, and the forwarder resent the same batch.

**Fix.** The sender refuses an operation that is nested over 80 levels, in known or unknown fields. If an owner refuses a whole batch for another reason, such as a group field, the sender bisects it.

**Test.** `ClientFaultTest.failsOnlyTheEntry*`.

**Cost.** Reasoned: one more pass over the mutations of each entry above 160 bytes.
