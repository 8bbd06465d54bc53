# Two sites gave one family ID to different families

**State.** The collision is fixed. A table still runs out of IDs after 65 forced promotions.

**Found by.** An independent check of replication, by reading.

**Symptom.** A replica was promoted by force, and its cut-off primary had its catalog restored, or was forced too while `DRAINING`. Both sites then gave their next family the same ID. The rejoin saved the former primary's cells under the name of the other site's family. If only the former primary had created one, those cells were in no family of its new schema.

**Cause.** A forced promotion skips 1,000 IDs, which its predecessor may use. A restore skips the same 1,000.

**Fix.** A promotion that skips a generation skips its IDs too, so two forced sites no longer collide.

No skip covers any number of restores or new families. So a former primary compares its families, also the dropped ones, with its successor's. If one has an ID that the successor uses for another name or type, or can still use, the table does not rejoin. It refuses reads and writes, keeps its schema and rows, and reports the conflict as a broken replica. `replication stop` makes the rows readable, and the operator then deletes the table and creates a new replica. That state is `COPYING` with `has_lost_edits` and no `source_family_version`, so it needs no new field.

A check of this fix found that `replication export` then reported success and no writes, just before the operator deletes their only copy. It now fails, and names `replication stop` and `export`.

Renumbering the family was rejected by reasoning: its ID is in every data file and change file, and the rejoin replaces rows page by page.

**Test.** `ReplicaGapTest.savesTheCellsOfANewFamilyAfterBothSitesWereForced` and `formerPrimaryKeepsTheRowsOfAConflictingFamily`.

**Cost.** Such a conflict needs the operator. A forced promotion of a `DRAINING` table uses 2,000 IDs.

## Open: the IDs run out

After 65 forced promotions, the creation of a family gets `FAILED_PRECONDITION`. Reads, writes and further promotions continue.

The new primary cannot ask which IDs the other site has used, so it must skip some, and any skip exhausts 65,535. A smaller one turns more rejoins into conflicts. Returning the unused IDs after a rejoin is unsafe with what the catalog stores: it does not tell a skipped ID from that of a dropped family, whose cells would return.

`ReplicaGapTest.createsAFamilyAfterSeventyForcedPromotions` is expected to fail.
