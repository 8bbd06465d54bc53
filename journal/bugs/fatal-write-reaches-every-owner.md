# A write that ended its server could reach every server

**State.** Fixed for writes from 1 MiB. Open for smaller ones, and for the server that forwards a call of the Bigtable API.

**Found by.** A review of the rule that a fatal request stops at its second victim.

**Symptom.** In a simulation, each new owner ran a write during which its predecessors had died. No such write is known today.

**Cause.** Unconditional writes and the requests of collectors were never reported to the coordinator.

**Fix.** An owner reports an entry from 1 MiB as work of its range, until its response. The name has [the row, columns and values](other-large-write-is-isolated.md), because tokens and timestamps can differ between attempts. A collector's request with a decompressed body from 1 MiB is named by its hash, and treated like [a merge](fatal-merge-reaches-every-server.md). Its refusal is 503, since a collector drops its samples after 400.

**Attempt, undone.** With a threshold of 0, the owner reported every entry. In the simulation, a write of 512 KiB that crashed its owner at once still ended five owners of five: it takes less time than its report needs to leave. So a small write must wait for the coordinator before it is applied, which would make all writes depend on the coordinator's one thread. A forwarder has the same problem.

**What was rejected.** These are reasoned, not measured.

- Reporting every write. Each report is an event on the coordinator's one thread, and a server takes thousands of requests a second. Clients also rebuild their batches, so only an entry has a stable name.
- Treating every write in flight as a suspect. Two successive deaths of a busy range's owners would refuse all writes that wait for it.
- Waiting for the report before an entry is applied. No budget counts the request during that wait, and its attempt could expire while no coordinator answers. A death that precedes the asynchronous report is therefore not counted.

**Test.** `WorkIsolationTest.refusesALargeWriteThatKilledTwoOwners` and `CollectorIsolationTest`. `WorkIsolationTest.refusesASmallWriteThatKilledTwoOwners` is expected to fail. It first failed for another reason: its defect slept under the range's lock, which blocked the simulation for 40 s. It now crashes the server at once.

**Cost.** Reasoned: up to two reports for each such write. A collector's request waits for one round trip, or for 200 ms without a coordinator. A harmless write during which two successive owners die is refused for 30 s.
