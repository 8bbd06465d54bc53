# One of two servers kept its ranges behind a link with a delay of 870 ms

**Found by.** The simulation, in seed 80005522 of 6,000 new ones.

**Symptom.** Its ranges did not serve for 77 s, until the repair. No write was lost.

**Cause.** Not established. The suspicion for the slow syncs alternated between the server and the DataNode on its host, and neither was evicted.

**Open.** No fix has been tried yet.

**Test.** `RandomRunTest.healsWhileOneOfTwoServersHasADelayedLink`, expected to fail.
