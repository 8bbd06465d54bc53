# Batches that waited for a missing table had no memory limit

**Found by.** A review of the code. No process was seen to run out of memory.

**Symptom.** A server kept any number of MutateRows requests of up to 1 MiB until it had confirmed that their table does not exist.

**Cause.** The admission releases such a batch when its handler returns, and the dispatcher counts it only once the table is known.

**Fix.** A waiting batch counts against the budget `waiting-writes`. Above it, further ones get `UNAVAILABLE`.

**Test.** `BigtableServiceTest.boundsTheBatchesThatAwaitAMissingTable`.

**Cost.** None for a table that exists.
