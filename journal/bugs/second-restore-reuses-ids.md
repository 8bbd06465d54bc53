# A second `catalog restore` from one copy reused terms and IDs

**Found by.** A reading of the code; the simulation shows it.

**Symptom.** The clusters after both restores had term 10,000,002.

**Cause.** Each restore added the same number to the copy's term, table IDs, range IDs and schema versions. The mirror had been lost again, so nothing showed the first restore.

**Fix.** Each restore records its number in `/restores`, and skips once for each restore since the copy. For a restore by 6caa28a3, the highest incarnation with a directory gives the number.

**Test.** `CatalogRestoreTest.secondRestoreFromOneCopyReusesNoIdentifier` and `secondRestoreReusesNoTermOfAClusterWithoutServers`.

**Cost.** One directory for each restore. A restore that replaces an earlier one skips 1,000 more of each table's 65,535 family IDs.
