# A write of one of Google's clients can follow its own retry by less than a second

**Found by.** The fix of [the delayed delete](late-attempt-erases-write.md), by reasoning; shown in the simulation only.

**Symptom.** The client's connection breaks while its forwarded write is delayed on the way to the owner. The library repeats the write, and the program writes the row again. If the first attempt arrives within its lease, 750 ms unless extended, it replaces the later write.

**Cause.** An attempt in a socket cannot be recalled, and the owner cannot know that a call ended a moment ago. A retry without a token equals a new call.

**Fix.** `WriteOrder` applies a write only if its caller still waited when each applied write of its row first arrived. Otherwise the forwarder pings the client and sends the write again, while the row is reserved against newer writes. See docs/internals/late-requests.md. This needs no mark, so it covers Python, and a caller that does not repeat its call. It replaces `RecentDrops`.

Three more cases of this cause showed in the simulation, and are fixed with it: a conditional write, a DropRowRange followed by a put, and a put followed by a DropRowRange.

An earlier review had rejected both parts. The check alone starves a busy row. An exclusive reservation allows one write for each round trip; comparing first arrivals in place of commit times lets all waiting writes pass together. Delaying each numbered retry by one lease was rejected by reasoning: it misses unnumbered retries, and a lease can be extended.

**Test.** `LateRequestTest`: `ignoresWriteThatIsRepeatedBeforeItsAttemptExpires`, `ignoresUnexpiredAttemptAfterALaterWriteOfItsRow`, `ignoresUnexpiredPutAfterALaterDropOfItsRow` and `starvesNoWriterOfABusyRow`.

**Cost.** Reasoned. A write of the Bigtable API to a row that was written in about the last 100 ms takes one more round trip to its client, and one to the owner. All writers of that row wait for it, and all writers of a range for a DropRowRange; if the client has died, for 100 ms, and at most 2 s. A server has a table of up to 8 MiB. The protocol has new fields.
