# The last checks of the bug round

Independent testers, which were models, ran the unchanged programs as separate processes, on 4 to 11 cores each of one overloaded VM. Three started on b9cb9ce3: for the core, the clients and the operator's tools. Four more read the fixes and tried to break them.

## Finds

| Find | Kind | State |
|---|---|---|
| [A running DataNode wrote to an empty mount point](../bugs/removed-volume-stays-counted.md) | Hidden data | Fixed |
| The same after a restart: behind a subvolume, with a copied directory, or while it waited for a NameNode | An incomplete fix | Fixed, with two limits |
| An empty disk with a new layout could never join | A regression | Fixed |
| [Overlapping repeats restored deleted rows](../bugs/overlapping-repeats-restore-rows.md) | P3 | Fixed |
| [A start time beyond the window reversed a row](../bugs/retried-batch-is-reversed.md) | A regression | Fixed |
| [`replication export` omitted writes after a family conflict](../bugs/forced-promotions-use-family-ids.md) | An incomplete fix | Fixed |
| [Node's error omitted unwritten entries](../bugs/node-partial-failure-omits-entries.md) | Lost rows | Fixed in Froe's package |
| [Two large doubles stopped a rollup](../bugs/float-overflow-stops-rollup.md), and a long key got no summary | Missing answers | Fixed |
| A wide metrics row could not be read, and queued reads blocked an oversized one | Refused reads | Fixed |
| [A large rejected record stopped the Kafka feed](../bugs/large-rejected-record-stops-kafka-feed.md) | A hang | Fixed |
| [`rolling` accepted a standby with two DataNodes](../bugs/rolling-accepts-standby-without-datanodes.md) | An incomplete fix | Fixed; the verdict does not show it |
| [`import` stored rules of dashes](../bugs/import-stores-header-rule.md), and [read `YY` as 2091](../bugs/import-two-digit-year.md) | Wrong rows | Fixed |
| Certificates lacked the load balancer's name, and Node's `fetch` failed on a slow write | Connectors | Fixed |
| [A new client waits for endpoints that are down](../bugs/new-client-waits-for-silent-endpoints.md) | Delay | Partly fixed |

No new tester ran 8620dd50 (the mounts), fee0d894 (the verdict's deficit), 60fd0093 or dcb980c1 (`import`).

## The final code

8620dd50 passed `.ci/run` alone. The following then ran once, all at the same time, with a load average of up to 280 on 32 cores.

| Promise | Evidence |
|---|---|
| P1 | No acknowledged write was lost: 121,000 in the independent recorder's runs below, with two emptied DataNodes and two power losses that discarded unsynced writes, and 584,000 in chaos |
| P2, P3 | The recorder found no violation in 244,000 requests, with registers, tokens and 334,000 acknowledged entries of batches with repeated rows. Nor did chaos |
| P4 | One server's loss healed in 2.6 to 3.6 s, and the brief's case in 23 s. Healthy ranges paused for up to 7.2 s on those cores. Chaos had an outage of 59.8 s from a stop of all nodes, and its longest heal from a restart was 26 s |
| P5 | None of 696 writes to servers that were declared dead was acknowledged |

- The brief's case is scaled down to 3 of 9 servers, with 620 files and a throttled split. With the control roles in the lost rack, it healed in 56 s, without a violation.
- The tester changed two of its checks before these runs: an immediate `UNAVAILABLE` of a starting server is counted and is no violation, and the brief's case allows 120 s.
- The simulation ran 5,000 seeds from 420000000. Failures: 1, [a slow change reader](../../docs/known-issues.md#availability). An earlier, interrupted run had [a false alarm](../bugs/simulation-fences-all-servers-at-end.md).
- Of 45 scripts of earlier losses and wrong answers, 44 passed. The other, for an outdated catalog, ended twice with an error of its own set-up, and passed in a third run. Eleven were adapted to segments or to the mirror's waits, and those were not shown to fail on the old code. Without Froe's interceptor, the cancelled bulk write of Google's Java client still erases later writes.
- The data of all four releases opened whole. In a fresh clone, `bin/froe demo` passed, and `mvn verify` was stopped in `froe-testing`, without a failure until then.

## Leads

Each was seen once, or only read.

- A large write whose second attempt was forwarded was isolated in 1 of 5 runs, against 2 of 2 before 945e6b06. Its name is the same on both paths, and the script does not show that the second owner had started it.
- A load flagged 1,055 increments after a power loss with 12 failed calls. Its check assumes that no increment fails, so one failure flags up to 200 later ones in each of its six threads. The history was not kept.
- After its primary was deleted and undeleted, a replica still showed `STREAMING`, with an error.
- Pausing one of three DataNodes made HAProxy drop all servers, and ended two change readers of Google's Java client.
- Sixteen very long qualifiers may exceed the limit of a filter in the read of a wide metrics row.
- With several endpoints, a wrong token was reported after 12 to 50 s, against 4 s with one.
- With no active coordinator, an admin error can blame a silent endpoint.

## Changed tests

| Test | Independent reading |
|---|---|
| `BatchOrderTest`, `BackupIT`, `FileStoreWaitTest`, `SilentRackTest` | As strict as before their loosening, or stricter |
| `refusesASmallWriteThatKilledTwoOwners` | As strict |
| `reportsRangesAtOnceWhileAServerIsNotConnected` | Its replacement was less strict. `TermConditionTest` now has that case, and nobody else has read it |
| `statesDurationAfterWhichRequestsNeedNameNode`, `DataNodeChangesIT.exitsWithout*` | Changed with their messages and the marker file, after the last reading |
