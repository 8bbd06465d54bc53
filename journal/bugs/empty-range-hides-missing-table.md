# A read of an empty row range succeeded for a missing table

**Found by.** An independent test, as a lead.

**Symptom.** ReadRows with only the range `[a, a)` returned OK for a table that does not exist, and for an invalid filter. So did `froe-client`.

**Cause.** `KeyIntervals.normalizeRowSet` dropped empty ranges. With none left, the scan sent no request, and only a request checks the table and the filter.

**Fix.** Such a row set becomes the interval of the empty key, which no row has.

**Test.** `EmptyRowRangeTest`.

**Cost.** Such a read makes one request to the table's first range, and waits if that range is recovering.
