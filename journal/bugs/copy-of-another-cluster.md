# A local copy of the catalog did not know its cluster

**Found by.** A reading of the code; the simulation shows both effects.

**Symptom.** `catalog restore --copy` accepted the copy of another cluster, whose state replaces an intact mirror's if its index is higher. A coordinator that started on an empty `store.root` deleted its copy of the previous catalog within seconds.

**Cause.** The files were identified by their index alone.

**Fix.** A copy has the cluster's ID in a file. The restore compares it before it changes anything, and a coordinator moves the files of another cluster to a subdirectory. A copy that an earlier release wrote has no ID until its next update, and is accepted. If it is then ahead of the mirror, it moves to `unknown-cluster`.

**Test.** `CatalogRestoreTest.refusesTheCopyOfAnotherCluster` and `keepsTheCopyOfThePreviousClusterInASubdirectory`.

**Cost.** One more listing for each update of a copy.
