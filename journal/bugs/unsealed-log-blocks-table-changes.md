# A log that could not be sealed blocked every restore and change of a table

**Found by.** A reading of the code; the simulation shows it.

**Symptom.** While a dead server's log was unreadable, no backup could be restored, and no table created or changed, before the operator had accepted the loss.

**Cause.** A change waits until each server confirms it or is dead, and a server is dead only after the seal.

**Fix.** The change needs only that the server answers nothing, which is what `model/schema_change.pml` calls dead. That also holds once its directory check and read lease have expired after the rename of its log, the same fence on which `accept-loss` relies.

**Test.** `BackupTest.restoresWhileALogCannotBeSealed`.

**Cost.** None.
