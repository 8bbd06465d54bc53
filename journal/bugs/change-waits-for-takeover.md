# A coordinator's crash during a change holds that table or range until the takeover

**Found by.** A reading of the design.

**Symptom.** The coordinator fails while a table is suspended, or between the close and the assignment of a move, split or merge. Those ranges wait for the takeover although their servers are healthy, and without any coordinator they wait indefinitely.

**Cause.** It is the blocking interval of a two-phase commit. A server cannot tell a coordinator that crashed before its record from one that recorded it, told another server, and then crashed or was cut off. Resuming with the old schema or epoch gives wrong answers in the second case, and with the new one in the first.

**Open.** Only the catalog's log has the outcome, and its end is final only once its writer is fenced. Whoever fences and reads it has done a takeover, so no protocol on this catalog ends the wait sooner. A timeout on the suspension is unsafe for the reason above, and [a lease on the schema](../decisions/schema-change-order.md) would stop all tables in every outage of the coordinators. P4 assumes a reachable coordinator.

**Test.** `CatalogRestoreTest.servesATableIfAllCoordinatorsCrashDuringItsSuspension`, expected to fail. `SchemaChangeOrderTest.resumesTheTableAfterTheCoordinatorCrashesDuringASuspension` shows that a standby ends the wait.
