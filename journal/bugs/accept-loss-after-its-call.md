# `accept-loss` discarded edits after its call had ended

**Found by.** The search for further late requests, by reading; shown in the simulation.

**Symptom.** The command timed out or was interrupted while it read the log. The coordinator accepted the loss anyway, and nobody saw its report.

**Cause.** The call was checked only before the salvage, which can take minutes.

**Fix.** It is checked again before the catalog record. A backup's import and a flush also outlive their calls; they stay so, because they remove nothing.

**Test.** `AcceptLossTest.acceptsNoLossAfterItsCallHasEnded`.

**Cost.** The command's timeout must cover the whole salvage.
