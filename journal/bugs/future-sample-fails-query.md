# One timestamp in nanoseconds fails a query for all rows

**State.** The tutorial's query is fixed, and an error on a range's owner names its row. One on the receiving server does not.

**Found by.** An independent check that followed the tutorial.

**Symptom.** A cell has nanoseconds as `timestamp_micros`, which is the year 58995. The dashboard's query failed with `OUT_OF_RANGE`, as do `MAX(_timestamp)` and `SELECT *` with history. The error names no row.

**Cause.** Cells may have timestamps that `TIMESTAMP` cannot hold, and the documented queries had no upper bound.

**Fix.** The queries of the dashboard, the tutorial and the introduction to SQL end one day after the current time. `PageExecution` adds the row's key to each error of a value, also of one that cannot be decoded. For rows that were joined into one array, it names the first of their group.

**Open.** An aggregate or a result row reaches the receiving server without its key. Refusing the cell on the owner was rejected by reasoning: it would fail queries that filter it out later, or only count it. `SELECT _key` with `_timestamp > '9999-12-31'` finds the row.

**Test.** `DialectTest.upperTimeBoundExcludesACellBeyondTheTimestampRange` shows that the bound works. `errorNamesTheRowOfACellBeyondTheTimestampRange` failed before the fix, and `errorNamesTheRowOfAnAggregatedCellBeyondTheTimestampRange` is expected to fail.

**Cost.** None.
