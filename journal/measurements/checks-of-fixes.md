# Independent checks of 83a06918 and of its fixes

Eight checks ran unchanged processes, each on three to eight saturated cores. Each find has a file in `bugs/`. This page has what held, and the leads. A lead was seen once or only read, and has no test.

## What held

| Part | Evidence |
|---|---|
| Core, 83a06918 | 173,756 recorded requests with HA, through a NameNode outage, absent hosts, broken links and a mirror quota. 433,000 acknowledged entries and 60,000 reads against a model, with repeated rows, unsealed logs, damaged segments and five JournalNodes. No lost, repeated or reordered write, and no stale read. Power losses kept unsynced bytes, and no violation was planted to test the checker |
| Connectors, 83a06918 | Through 32 faults and operations: 77,359 writes came once and in order in change streams, 49,363 summaries equaled a model, and 24,628 collected samples were right |
| Operator, 83a06918 | Data of 97f906be opened whole, with and without segments, and its client ran 739 rounds. `catalog restore` from the mirror log kept 14,000 writes, and `declare-lost` 22,520 rows. Two rounds of site switches kept 159,000 writes |
| Client fixes | 2,228 batches with repeated rows, ended in nine ways beside faults, had no late write and no wrong order |
| JournalNode fix | Six faults within the fault model caused no refusal and no loss |
| SQL fixes | 40 queries on a paused server missed no schema change. Pages of 20 to 100 MB ended no server |

No check has tried 2f6dfcb5, the fixes for [a running rejoin](../bugs/copy-precedes-rejoin-restart.md) and [one millisecond](../bugs/cancelled-bulk-replaces-same-millisecond.md), or the changes to `rolling` and the admin client. The coordinator's queue, the mirror's cleanup, the clock steps and the segment verifier were only read.

## Leads

| Part | Lead |
|---|---|
| Recovery | One run of the stalled standby's case seemed not to heal in 60 s. The verdict can show an old takeover error, says that a NameNode outage stops requests after 20 s, and can be `critical` for a move beside a disconnected server |
| HDFS | `HealthMonitor`'s trial file avoids no refusing DataNode |
| Clients | Evictions from `ArrivalTimes` may defer a slow client without a conflict. |
| SQL | `TO_HEX`, `TO_BASE64` and casts count their result after its allocation. Isolation names a query by its text alone, and does not cover the receiving server |
| Change streams | After a corrected jump of the clocks by 3 days, new changes still had commit times 3 days ahead. That follows from their [strict order](../../docs/internals/change-streams.md#commit-times), on which saved positions rely |
| Replication | By reading, a table can get no new family after 65 forced promotions, which use 1,000 IDs each. If the cut-off primary's catalog is restored too, both sites give their next family the same ID. A rejoin of 20,000 rows took over 90 s once, and about 30 s in a repeat on 4 shared cores; no profile shows why |
| `import` | It refuses the last keys `Max` and `Min`, and a last key `Total Fat`, without `--footer-lines 0`. The pattern `yy` reads 91 as 2091 |

By reading, two leads were no bugs. An undeleted rollup has a new table id, so no checkpoint of before an accepted loss counts. `--timeout` limits each request, and not the wait of `--await-lag`.

## Not tested

TLS, Kerberos, the loss of unsynced bytes, wrong clocks between sites, expired streams, `catalog restore --copy`, real collectors, and servers of two builds in one query.
