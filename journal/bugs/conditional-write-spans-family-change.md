# A conditional write lost its cell in a family that was re-created meanwhile

**Found by.** The independent test of backups and schema changes.

**Symptom.** A CheckAndMutateRow with a slow predicate returned OK with one of its two cells.

**Cause.** The edit was encoded with the family IDs of its start, and the commit checked only that the table was not suspended. Plain writes had the same window during their encoding.

**Fix.** The range compares the schema version of each edit and predicate under its lock. The sender repeats a refused attempt.

**Test.** `RangeSchemaTest`.

**Cost.** Reasoned: one comparison for each write. A request that spans a change runs twice.
