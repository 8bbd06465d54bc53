# A floating-point `SUM` lost whole values

**Found by.** An independent check of the fixes for SQL, as a lead.

**Symptom.** `SUM` of `1e16, 1, -1e16` was 0, and so was that of `1e308, 1e308, -1e308, -1e308, 1`. The result also depended on the order of the pages. GoogleSQL's reference implementation sums exactly.

**Cause.** Each addition was rounded.

**Fix.** `FloatSumAccumulator` keeps each addition's roundoff in a second double, and that one's in a third. What those cannot hold, or what would overflow, goes to an integer of up to 272 bytes. `SUM` is the rounded exact sum, and `AVG` divides it. One compensation term was rejected by reasoning: it only moves the failure to `1e32, 1e16, 1, -1e32, -1e16`.

The state has changed, so `ENGINE_REVISION` is 3. Before finalization a page still has one rounded sum, as 97f906be expects.

**Test.** `FloatSumAccumulatorTest` against `BigDecimal`, and two cases in `dialect-cases.txt`.

**Cost.** Reasoned: 12 operations for each value instead of one, with the same chain of dependent additions. A sum needs the integer only if its values span more than about 150 bits.
