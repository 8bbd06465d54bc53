# A seal kept a tail that only one replica had intact

**Found by.** A reading of the code; the independent test of the log reproduced it.

**Symptom.** The last chunk of the catalog's log was corrupt on two replicas. A takeover used it, the third disk was lost, and no coordinator could take over again.

**Cause.** The choice between keeping and copying a tail compared only lengths.

**Fix.** The sealer reads the tail from each replica alone, concurrently, and copies it unless all three reads succeed within 300 ms.

**Test.** `ReplicaLossTest.copiesATailThatIsCorruptOnTwoReplicas`.

**Cost.** Reasoned: two more reads of the last sync for each seal, and up to 300 ms beside a DataNode that responds but reads slowly.
