# A partition between two racks caused no verdict

**Found by.** The second independent test of the core.

**Symptom.** One forwarded read in seven failed for 80 s, under the verdict `healthy`.

**Cause.** A round with more findings than a quarter of the servers was discarded as an overload. One of three racks is a third.

**Fix.** Such a round keeps the findings of a partitioned minority.

**Test.** `GrayFailureTest.evictsOneSideOfAPartitionBetweenTwoRacks`.

**Cost.** One of the two racks is out of service for the duration of the partition.
