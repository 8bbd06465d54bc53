# A numbered retry restores a value that the drop of its family or table deleted

**Found by.** The independent check of [the fix for retries](bug-google-retry-applies-twice.md).

**Symptom.** A put loses its response, and its family or table is dropped and created again. The retry of Google's Java, HBase or Node client then returns OK, and the value is in the new family or table: 5 of 5 runs.

**Cause.** `RecentDeletes` records only delete mutations and DropRowRange. A family's drop is no edit, and a new table has an empty token table.

**Open.** No fix was tried. A mark in the range would not cover a new table. The catalog could record when a family's or table's name was reused, and the owner refuse marked retries within `token.window` of that.

`RangeTokenTest.refusesAMarkedRetryAfterItsFamilyWasCreatedAgain` is expected to fail.
