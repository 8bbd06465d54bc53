# Independent checks of the changes to the heal

Four checks read the changes since `0a955337`, and tried them on separate processes, for 12 to 35 minutes on three or four busy cores.

| Changes | Recorded | Result |
|---|---|---|
| Seals and replays | 62,000 requests with fenced owners; 68,000 entries with damaged disks | [A seal could drop a write](../bugs/failed-volume-blocks-seal.md) beside unreadable replicas. Undone |
| The mirror's log and takeovers | 39,000 writes | [A restore trusted a superseded state](../bugs/restore-trusts-superseded-log-state.md), and [coordinators fenced each other](../bugs/bypass-causes-takeover-cycle.md). Both have a fix |
| The NameNode's calls, version 6 and health | 95,000 entries, 212 queries on mixed servers, eight gray faults | No bug |
| The event thread and the pools | 70,000 writes on three servers | [A pool's thread could spin](../decisions/event-thread-costs.md#undone-pools-that-prefer-an-idle-thread). Undone |

The fixes of those finds, and that of [the opening of data files](../bugs/file-opens-delay-catalog.md), were only read by another check. The fan-out, the awaited standby and the late answers of a leader had no targeted attempt.

## Leads

Each was seen once, or only read.

- While a coordinator of 97f906be is active, the new `admin version` prints `finalized: true`, although a rollback is possible.
- A packet loss of 15% took 15.6 s to evict a node, against the documented 5 s, just after a start on saturated cores.
- Three writes were refused earlier than their deadline allows, on starved cores. Full service took 61 to 71 s to return four times there.
- A `--copy` that is older than a state in the mirror's log suppresses the warning of a lost mirror. Without `--copy`, the restore warns and does not refuse.
- A takeover that fails after its load creates a mirror log for each retry, and those are listed in turn.
- While the NameNode's first queue is never empty, the opening of data files gets half the turns of flushes.

## Changed tests that are less strict

| Test | What it no longer checks |
|---|---|
| `ChangeRecoveryTest` | The loss of the mirror while its log survives |
| `OldNodeIT` | That a standby replaces an elected coordinator of the previous release |
| `FinalizationTest` | That `/catalog` has exactly one entry; it checks that none is of version 6 |
| The end of a simulated run | [A refusal for lack of a cluster time](../bugs/retried-batch-counted-as-unanswered.md) restarts its 60 s for all requests |
| `CatalogRestoreTest` | That no log of the mirror remains, since one is now always open. A new case covers a superseded state |

The first three are as strict as before again. `FinalizationTest` now names both entries of `/catalog`.

## One failure from outside

`HdfsMetadataFaultsIT.answersNoRetryBeforeItsEditIsSynced` failed once, because its active NameNode ended without a message. Within seconds, an unrelated JVM of another build on that machine ended by SIGKILL. The kernel logged no lack of memory, and we did not find the sender.
