# A write that had timed out became visible after a later read had missed it

**Found by.** An independent test, as a lead: 5,608 of 10,073 appends that timed out appeared after an immediate read.

**Symptom.** After `UNKNOWN`, a program reads the row as docs/clients.md advises, finds no effect, and writes again. The write counts twice.

**Cause.** The expiry of an attempt bounds its append, but reads see an edit only after its log sync.

**Fix.** `EditExpiries` keeps the earliest expiry among a range's edits that are not yet visible. A read that starts after it waits for the sync. Two alternatives were rejected by reasoning: waiting for every unsynced edit slows all reads of a busy range, and refusing the read lets writers with short timeouts starve it.

A cancellation or a broken connection ends a call before its attempt expires, without the owner's knowledge, so a read decides only after that expiry. The released `froe-client` sends no expiry.

**Test.** `NumberedRetryTest.readsAppliedWriteWhoseCallTimedOutBeforeItsLogSync`.

**Cost.** Reasoned. Reads of a range wait for one log sync while writes with a shorter timeout than that sync arrive. After a pause in the writes, one read takes the range lock.
