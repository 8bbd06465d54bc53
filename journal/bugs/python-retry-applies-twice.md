# One call of a Google Python client can be applied twice

**Found by.** The independent test of the clients.

**Symptom.** After a lost response, the classic and the async client (2.26.0) repeat a write. It restores a value that another client has deleted, or counts an aggregate input twice.

**Cause.** The retry has no token, and unlike [those of the other clients](google-retry-applies-twice.md) no attempt number.

**Fix.** [The package `froe-bigtable`](../decisions/client-token-packages.md) gives all attempts one token. Its tests are `clients/python/tests` and `GoogleClientsIT.packageMakesRetriedWritesApplyOnce`.

**Limit.** Without the package, no server can fix it, as [the guarantees](../../docs/guarantees.md#retries-without-a-token) state. Take two histories: in one, a client sets a cell, loses the response, and retries after another client's delete. In the other, it receives the response, its connection breaks, and after the delete it sets the same cell again. The server receives the same bytes and headers in both, and cannot learn whether its last response arrived. It must ignore the last request in the first history, and apply it in the second. Refusing both would be correct, and would forbid Python programs to write to a row after any delete.

`BigtableServiceTest.doesNotRestoreADeletedValueForARetryOfThePythonClient` is expected to fail.
