# `--max-age 6M` meant six minutes

**Found by.** The independent test of the command line.

**Symptom.** Samples expired six minutes after they were written.

**Cause.** Units were converted to lower case.

**Fix.** Every duration refuses `M`.

**Test.** `MainTest.refusesAnArgumentThatWouldBeMisread`.

**Cost.** None.
