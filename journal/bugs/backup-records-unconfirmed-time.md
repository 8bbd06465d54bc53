# A backup that began while all clocks were ahead restored without unexpired cells

**Found by.** The independent test of the [fix for wrong clocks](wrong-clocks-on-most-servers.md).

**Symptom.** The source table had 20 rows after the clocks' correction, and each restore had none.

**Cause.** A restore ends the max-age rules at the backup's start, which came from the clocks alone.

**Fix.** A backup records a lag of the retention time of over a minute, and the rules end that much earlier. Refusing it instead would stop scheduled backups after every outage.

**Test.** `BackupTest.keepsUnexpiredCellsIfAllClocksAreAheadAtItsStart`.

**Cost.** If the lag came from an outage, the restored table also has the cells that expired within it. One optional field in the catalog and in manifests; backups without it restore as before.
