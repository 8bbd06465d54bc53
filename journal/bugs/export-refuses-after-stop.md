# Saved writes could not be exported after `replication stop`

**Found by.** An independent check of replication.

**Symptom.** `replication export` failed with "is not replicated", although the table of unreplicated writes existed. No other command decodes it.

**Cause.** Only the replication state, which `stop` removes, had that table's name.

**Fix.** `export` also accepts the name of that table. It cannot tell then whether a stop interrupted the rejoin, in which case the former primary's table has the other writes.

**Test.** `RejoinTest.exportsTheSavedWritesByTheirTableAfterAStop`.

**Cost.** None.
