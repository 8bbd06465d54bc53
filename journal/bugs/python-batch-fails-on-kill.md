# The classic Python client's batch failed when its server was killed after a partial response

**Found by.** The independent test of the clients.

**Symptom.** `mutate_rows` raised `ServiceUnavailable`, without a retry and without any row's status.

**Cause.** A server sends the statuses of finished entries after 25 ms, and that client retries an error only before the first response.

**Fix.** `StatusDeferrer` sends that client all statuses at the end of the call.

**Test.** `BigtableServiceTest.sendsTheClassicPythonClientNoStatusBeforeTheLast`.

**Cost.** The client returns no status before the last anyway. It now repeats the whole batch, with [the risk of any Python retry](python-retry-applies-twice.md).
