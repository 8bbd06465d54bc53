# A replica with an unreadable sector was not replaced on three DataNodes

**Found by.** The independent check of the [repair of corrupt replicas](corrupt-replicas-stay.md).

**Symptom.** The file had two usable replicas after 90 s, and the NameNode kept logging that it could not verify the third.

**Cause.** The verification took a read error for an unknown outcome.

**Fix.** A failed read counts as damage, and only a failed open as unknown. A deletion still needs another replica that is verified as intact.

**Test.** `ClosedReplicaScannerTest`.

**Cost.** None.
