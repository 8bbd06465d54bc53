# Under a stalled mirror, coordinators replaced each other every 20 s

**Found by.** The independent test of the [mirror's fix](restore-loses-assigned-range.md), which introduced it.

**Symptom.** After a takeover with an assignment that the mirror lacked, each coordinator gave up its election. By the same cause, a single server that reconnected could be fenced.

**Cause.** A server sent heartbeats only after the first message of its stream, and that message waits for the mirror.

**Fix.** Heartbeats start with the registration.

**Test.** `CatalogRestoreTest.keepsTheNewCoordinatorAndItsServersWhileAnAssignmentWaitsForTheMirror`.

**Cost.** None.
