# Node's fetch failed on a slow collector write

**Found by.** A tester's lead.

**Symptom.** After nine pings, which take over 4 s, the response starts with a `100 Continue`. Node's `fetch` then fails with "bad response", although the write may be applied.

**Cause.** It rejects a 100 that it has not asked for. No other continuation suits all clients. Against a mock server, with Node 20:

| Before the final status | Node's `fetch` | Node's `http` | Python's `http.client` |
|---|---|---|---|
| `100 Continue` | Fails | Works | Works |
| `102 Processing`, or `103 Early Hints` | Works | Works | Takes it as final |
| More spaces after `HTTP/1.1` | Fails | Fails | Works |
| Empty lines | Works | Works | Fails |

**Fix.** A request with the header `Sec-Fetch-Mode`, which `fetch` sends, gets `102 Processing`. The first nine pings and the lease are unchanged.

**Test.** `HttpPortTest.pingsAFetchClientWithoutStatus100`. Node itself ran only against the mock.

**Cost.** Reasoned: none. A program that uses `undici` without `fetch` lacks that header, and still gets the 100.
