# A truncated, finalized replica gave an open file its length

**Found by.** The independent test of the repair tools, by reading.

**Symptom.** An open file of 8,192 bytes was opened with a length of 1,024, without an error. The scan of `catalog restore` would then have missed lost edits. A seal was not affected.

**Cause.** A reader takes the first length that a replica reports, and only unfinalized replicas were compared with their noted length.

**Fix.** Every replica that is not being written is compared, and a short one reports no length.

**Test.** `ReplicaFenceIT.takesNoLengthOfAnOpenFileFromATruncatedFinalizedReplica`.

**Cost.** Reasoned: two small reads for each such request.
