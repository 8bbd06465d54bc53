# An applied table change ended with UNAVAILABLE, and tools repeated it

**Found by.** Reading the documents and the code; the simulation shows the status.

**Symptom.** After a coordinator's crash, a recorded change ended with the code that means "not applied". `froe` then repeated it: a fence could hit the next incarnation, a move moved again, an undelete could restore a second table, and a backup reported that it already exists.

**Cause.** One status stood for both a refusal and a lost answer.

**Fix.** The coordinator marks each refusal in its trailers. Without that mark, a server answers `UNKNOWN`, and `AdminClient` repeats only idempotent calls. A fence names its incarnation, which makes it one of them. The guarantees now also say what the API page said: DropRowRange is atomic in each range.

**Test.** `AdminClientTest`; `LateRequestTest.fencesNoLaterIncarnationWhenAFenceIsRepeated`; `SchemaChangeOrderTest.resumesTheTableAfterTheCoordinatorCrashesDuringASuspension`, which asserted the old code.

**Cost.** A command that is in progress at a takeover fails, and says that its change may have been applied.
