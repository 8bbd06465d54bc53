# One write was applied to a table and to its successor

**Found by.** The independent check of recorded histories.

**Symptom.** The response to a write was lost while another client deleted and created the table. The retry put the row into the new table.

**Cause.** Each attempt resolved the name again, and tokens are kept in ranges. Scans and drops could continue in the successor too.

**Fix.** Each attempt names a table ID. An operation is bound to it by an unknown outcome, and a call by its first success or page. Binding at the first attempt would fail a call that merely has outdated routes. A retry by a third-party library is a new call, and still addresses the name.

**Test.** `RecreatedTableTest`.

**Cost.** Such a write ends with `UNKNOWN`, and such a scan with `NOT_FOUND`. The protocol has new fields.
