# A `dfs.batched.ls.limit` below 100 failed the opens of data files

**Found by.** An independent check, by reading. A test on real processes shows it.

**Symptom.** With a limit of 2, the open of three files failed with "Too many source paths".

**Cause.** A process locates up to 100 files with one call, which is Hadoop's default limit, and passed a refusal on to every open of that call.

**Fix.** Such a refusal counts as a response that omits all paths, so each file is located by its own call.

**Test.** `NameNodeCallsIT.opensDataFilesWithALowerListingLimit`.

**Cost.** Reasoned: with such a limit, one refused call for each batch.
