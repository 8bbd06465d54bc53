# A restore from an outdated copy could lose flushed writes, and report no loss

**Found by.** A reading of the code; the simulation shows it.

**Symptom.** `keeps_all_edits` was true although a row was lost, and its file was left to the collector. No other server had trimmed its log since the copy.

**Cause.** The restore finds later flushes by the logs that they removed. It checked the registered servers and the incarnations after the copy, but not one that the copy had allocated and not yet registered.

**Fix.** Such an incarnation counts if it has data files.

**Test.** `CatalogRestoreTest.reportsTheFlushesOfAServerThatRegisteredAfterAnOutdatedCopy`.

**Cost.** None.
