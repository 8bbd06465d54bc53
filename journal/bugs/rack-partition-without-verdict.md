# A partition between two racks caused no verdict

**Found by.** The second independent test of the core.

**Symptom.** One forwarded read in seven failed for 80 s, under the verdict `healthy`.

**Cause.** A round with more findings than a quarter of the servers was discarded as an overload. One of three racks is a third.

**Fix.** Such a round keeps the findings of a partitioned minority. That alone passed in simulation, which has no links between DataNodes, and failed on real processes: pipelines still crossed the partition. So the DataNodes of those hosts are evicted beyond their budget, and stay evicted while their server is partitioned.

**Test.** `GrayFailureTest.evictsOneSideOfAPartitionBetweenTwoRacks` and `HealthViewTest.evictsEveryDataNodeOfAPartitionedMinority`.

**Cost.** One of the two racks is out of service for the duration of the partition.
