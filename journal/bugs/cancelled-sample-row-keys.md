# A cancelled SampleRowKeys kept its requests to the ranges

**Found by.** The search for further late requests, by reading; shown in the simulation.

**Symptom.** The requests to recovering ranges stayed in the hold buffer until the call's deadline.

**Cause.** The call's cancellation handler was empty.

**Fix.** It cancels them through `RequestGroup`, as DropRowRange does.

**Test.** `BigtableServiceTest.releasesTheRequestsOfACancelledSampleRowKeys`.

**Cost.** None.
