# One call of Google's Node client can store its value as two versions

**Found by.** The fix of [the overwritten value](retry-restores-overwritten-cell.md), by reasoning; shown with the real client.

**Symptom.** A put without a timestamp loses its response. The column then has the value twice, at the timestamps of both attempts.

**Cause.** The client reads its clock again for each attempt.

**Fix.** [The package `froe-bigtable`](../decisions/client-token-packages.md) converts each entry once, so all attempts have one timestamp and one token.

**Limit.** Without the package, no server can fix it. It receives the same requests if a program writes one value at two timestamps, and the second call loses its first attempt. Ignoring the retry would lose that write. `UNKNOWN` would be true in both histories, and would fail most Node writes that are in flight at a server's death. An explicit timestamp excludes the case.

**Test.** `clients/node/test` covers the package. Without it, `NumberedRetryTest.storesOneVersionForANodeCallWithTwoAttempts` is expected to fail.
