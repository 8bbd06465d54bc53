# A scan of Google's Node client ended successfully with rows missing under memory pressure

**Found by.** The independent test of the clients.

**Symptom.** Beside 1,000 slow scans, 5 of 10 paused scans ended without an error after 1 of 2,000 rows.

**Cause.** `UnsentResponseLimiter` frees a stalled call's buffers with a reset, which arrives as `CANCELLED`. The docs listed that status as harmless.

**Fix.** The call ends with `UNAVAILABLE`, after which the client resumes; see [the reset at a deadline](node-scan-truncated-at-timeout.md).

**Test.** `ResetReplacerTest.reportsADiscardedResponse`, and `UnsentResponseLimiterTest`, which expected `CANCELLED` before.

**Cost.** None of its own.
