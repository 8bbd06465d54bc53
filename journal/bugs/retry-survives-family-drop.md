# A numbered retry restores a value that the drop of its family or table deleted

**Found by.** The independent check of [the fix for retries](google-retry-applies-twice.md).

**Symptom.** A put loses its response, and its family or table is dropped and created again. The retry of Google's Java, HBase or Node client then returns OK, and the value is in the new family or table: 5 of 5 runs.

**Cause.** `RecentDeletes` records only delete mutations and DropRowRange. A family's drop is no edit, and a new table has an empty token table.

**Fix.** The table's descriptor has the time of its last family drop, and that of the deletion of an earlier table of its name. The catalog keeps the last 256 deleted names, and one time for all older ones. Within `token.window` of either time, [the comparison of a retry with its row](retry-restores-overwritten-cell.md) treats a missing cell as deleted. Digests cover the family's name, so after a family's drop only writes that were applied are compared.

**Test.** `NumberedRetryTest`: `refusesRetryIntoARecreatedFamily` and `refusesRetryIntoARecreatedTableUntilTheWindowEnds`.

**Cost.** Reasoned. A new table lacks the digests of its predecessor. For `token.window` after the deletion, a put whose first attempt is lost at a server's death therefore gets `UNKNOWN`. Trusting a cell's timestamp as the time of its call would avoid that, and was rejected: it admits cells that were dated in the future. The catalog has new fields.
