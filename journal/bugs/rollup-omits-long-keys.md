# A rollup omitted rows whose keys were near the limit

**Found by.** A tester's lead.

**Symptom.** A row with a key of 4,094 bytes got no summary, and no error. The manual did not list this exception.

**Cause.** A summary's key is its group and a period of up to ten bytes. If the fields that the group omits are shorter than the period, that key can exceed 4,096 bytes, and the summary was dropped.

**Fix.** `RollupKeys` truncates the period to what fits. The group always fits, and the cells' timestamps identify the intervals. Failing the rollup was rejected, because one row would stop all summaries.

**Test.** `RollupTest.truncatesAPeriodThatExceedsTheKeyLimit`, also for a rollup of that rollup.

**Cost.** Reasoned: such a row has a shorter or empty `period`, and can span more time. No existing key changes. Earlier intervals get their missing summaries only when they are computed again, and a server of an earlier version still omits them.
