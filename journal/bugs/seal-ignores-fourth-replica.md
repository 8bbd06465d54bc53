# A seal reported corruption although the fourth replica was intact

**Found by.** The independent check of the log service: one of 1,500 simulated seeds with unequal disks and two damaged replicas. No release has the service.

**Symptom.** Under three acknowledgments of four, the recovery of an open segment stayed blocked if one replica lagged, two were corrupt in the same chunk, and the intact one responded to the fence last.

**Cause.** After a checksum mismatch, a reader tries `ReadableFile.getReplicaCount()` replicas. The sealer's `CombinedReplicas` kept the default of three. A test that corrupted three of four replicas and expected an error passed only for that reason.

**Fix.** It returns the number of responses.

**Test.** `SegmentLogTest.readsAChunkThatOnlyTheLastOfFourRespondingReplicasHasIntact` and `RandomDamageTest`.
