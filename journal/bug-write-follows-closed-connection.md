# A write of one of Google's clients can follow its own retry by less than a second

**Found by.** The fix of [the delayed delete](bug-late-attempt-erases-write.md), by reasoning; shown in the simulation only.

**Symptom.** The client's connection breaks while its forwarded write is delayed on the way to the owner. The library repeats the write, and the program writes the row again. If the first attempt arrives within its lease, 750 ms unless extended, it replaces the later write.

**Cause.** An attempt in a socket cannot be recalled, and the owner cannot know that a call ended a moment ago. A retry without a token equals a new call.

**Open.** Three designs were considered and none was built. A shorter lease narrows the window, but makes every short stall resend all writes. Refusing an attempt whose row was written after its caller's last confirmation is exact, and DropRowRange does that, but a busy row would never accept a write. Reserving the row during a ping to the client is exact too, and limits each row to one write for each round trip. An `idempotency` token excludes the case.

**Test.** `LateRequestTest.ignoresWriteThatIsRepeatedBeforeItsAttemptExpires`, expected to fail.
