# An applied conditional write ended with INVALID_ARGUMENT

**Found by.** The independent check of the [fix for invalid writes](invalid-write-reports-unknown.md), which had caused it.

**Symptom.** An owner applied a CheckAndMutateRow with a deeply recursive regular expression, and died before its response. The successor refused the expression as too complex, and the caller was told that nothing was applied.

**Cause.** Every error of a predicate's compilation, except a timeout, counted as the same on all servers. A stack overflow depends on what the JIT compiler has compiled.

**Fix.** An error that has a cause in the process, a timeout or a stack overflow, says nothing about earlier attempts.

**Test.** `InvalidWriteTest.reportsUnknownOutcomeOfPredicateThatOverflowsTheSuccessorsStack`.

**Cost.** Such a write gets `UNKNOWN` after an unanswered attempt, as before the first fix.
