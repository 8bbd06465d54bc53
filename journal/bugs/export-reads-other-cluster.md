# `backup export` archived another cluster's file

**Found by.** The independent test of the operator's tools.

**Symptom.** With one cluster's `--endpoint` and another's `--config`, the export exited with 0, and held the second cluster's file under the first one's manifest.

**Cause.** File paths repeat among clusters, and only the length was compared.

**Fix.** Before they copy, `backup export` and `backup import` compare the cluster ID of the node that answers with that of `store.root`. A missing ID equals only a missing ID, so a cluster of 6caa28a3 can still be exported.

**Test.** `AdminClientTest.refusesTheFileStoreOfAnotherCluster`. On real processes, both commands exit with 2.

**Cost.** One listing. Two clusters that both still run 6caa28a3 have no IDs to compare, and a copy of a root has the ID of its source. `--verify` does not detect a file that was archived in this way, because its checksum matches.
