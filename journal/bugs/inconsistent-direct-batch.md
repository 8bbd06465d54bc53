# An owner applied a direct batch with surplus cells or too few tokens

**Found by.** The review of decoders, by reading; shown in the simulation. Froe's own clients send no such batch.

**Symptom.** The batch was acknowledged, although a row got the cells of another, or no token.

**Cause.** Cells and tokens are matched to entries by position, and their counts were not compared.

**Fix.** Such a batch gets `INVALID_ARGUMENT` before any entry is applied.

**Test.** `BigtableServiceTest.refusesADirectBatchWhoseCellsOrTokensDoNotMatchItsEntries`.

**Cost.** Reasoned: two short passes over the entries.
