# A coordinator with a wrong `store.root` deleted the catalog copy of an earlier release

**Found by.** A reading of the [fix for copies with an ID](copy-of-another-cluster.md); the simulation shows it.

**Symptom.** A copy without a cluster ID was deleted if the other cluster's mirror had a higher index.

**Cause.** A lower index was taken as proof of the same cluster.

**Fix.** Every copy without an ID that an earlier process wrote moves to `unknown-cluster`.

**Test.** `CatalogRestoreTest.keepsACopyWithoutAClusterIdThatIsBehindTheMirror`.

**Cost.** An upgrade from 6caa28a3 leaves one old copy on each coordinator's disk.
