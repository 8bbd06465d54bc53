# Some literals and functions differed from GoogleSQL

**Found by.** An independent check, for the literals. The rest came from reading Froe's functions, and GoogleSQL's reference implementation where their behavior was in doubt. Its compliance suite was not run, and `LOWER`, `UPPER` and `APPROX_QUANTILES` were not compared.

| Symptom | Cause and fix |
|---|---|
| For a `FLOAT32`, `f = +21.6`, `-f = -(21.6)` and `f IN UNNEST([21.6])` were false where `f = 21.6` was true. `_key IN UNNEST(['a'])` was refused | Only a bare literal adapted to the other operand. Now signed ones do, and an array of literals is analyzed as the list of `IN` |
| `SAFE_CONVERT_BYTES_TO_STRING` had one U+FFFD for a truncated character | Java's decoder. Now each invalid byte has one |
| `FROM_BASE64` refused line breaks | It now skips white space |
| A cast of a string or an integer to `FLOAT32` could be off by one bit | It was rounded to a double first |
| `TIMESTAMP_TRUNC` to an hour was wrong after a zone's shift by 30 minutes | It resolved the local time anew, and now keeps the offset |
| `FORMAT_TIMESTAMP` printed another instant for an offset with seconds | It truncated only the printed offset |
| `SIGN(-0.0)` was `-0.0` | It is now 0 |

**Differences that remain.** `CAST(' true ' AS BOOL)` accepts the white space. A `FLOAT64` as a string has the fewest digits that identify it, and the reference can have more. `ROUND(x, n)` rounds an exact tie away from zero, as `ROUND(x)` does, where a comment in the reference says to even.

**Test.** `dialect-cases.txt`, except for `SIGN`.

**Cost.** None. The first row waits for finalization, since it changes plans.
