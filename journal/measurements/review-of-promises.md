# Review of the promises

A review of 97f906be found 17 promises that were weaker than at 6d95c1a5 (W), and 14 contradictions among the pages (B). This is their state, from a reading of the code and of the bugs' entries. No case was run again for it.

*Kept* means that the product keeps the promise, and the page states it. *Corrected* means that the product is right, and the page now agrees with it. *Open* means that the product breaks the promise, which stays and links to the [known issues](../../docs/known-issues.md).

| ID | Subject | State |
|---|---|---|
| W1 | A dead `froe-client`'s write replaces no later one | Kept: [fixed](../bugs/killed-client-replaces-successor.md) |
| W2 | An abandoned write precedes each later write | Corrected: it can follow only one [with which it commutes](../decisions/busy-rows.md), so the row ends the same. That it can [follow a read](../bugs/delayed-write-follows-read.md) is open |
| W3 | A cancelled write of Google's Java client replaces no later one | Open. [`cancel(false)` with the interceptor is fixed](../bugs/cancelled-bulk-erases-write.md); a cancellation without it, or at the start of a retry, is not |
| W4 | A token is remembered for 15 minutes | Corrected: that holds up to about 7,000 writes a second on each server. Above, an [evicted token](../bugs/evicted-token-applied-twice.md) is refused and never applied twice. A new write from a client whose clock is behind can be refused too |
| W5 | The client of 0.1.0 keeps working | Corrected: [no server can accept its writes safely](../bugs/released-client-writes-late.md), so the upgrade page says to rebuild first |
| W6 | A lease lasts 750 ms, and errors are reported at once | Corrected: [a distant caller needs the longer lease](../bugs/second-ping-fails-distant-writes.md), and the delay of 1 s orders a write before its client's next call |
| W7 | No request fails in a rolling restart | Open: a connection that is opened just as its server closes the port [is lost](../bugs/port-close-resets-connection.md). `deploy/restart-node` is still untested against SSH and systemd |
| W8 | The wait beside an unfenced log follows `log.directory-check-validity` | Kept: it follows the setting again, whose limit is 11 minutes. The default outlasts a NameNode outage of 10 minutes, and so waits 11.6. An old NameNode disk has `namenode.old-disk-delay` |
| W9 | A write on a busy row uses its whole timeout | Kept: [fixed](../bugs/write-fails-before-deadline.md). Its status comes in the last tenth, or on a slow link a round trip early |
| W10 | A long query delays no other, and stops at its cancellation | Kept: computations take turns (`QuerySchedulerTest`), also in [planning](../bugs/cancelled-planning-continues.md) |
| W11 | Each known issue has a test | Open: the list marks those without one. [Wrong clocks](../bugs/wrong-clocks-on-most-servers.md) and [CSV files without a count](../bugs/csv-export-lacks-row-count.md) equal correct input, and keep their tests |
| W12 | Expired data is unreadable during a retention lag | Corrected: after a jump of the clocks, max-age rules [ignore the jump](../bugs/wrong-clocks-on-most-servers.md), which would otherwise hide unexpired cells |
| W13 | A restored table has no GC rules | Corrected: [that was a bug](../bugs/restore-drops-version-limit.md). A version limit hides no cell of the backup |
| W14 | Any other cluster imports an export | Corrected: any whose cluster version is not lower. A lower one must store only what its previous release reads (I13) |
| W15 | Each CSV line is a row or an error | Corrected: [totals are no rows](../bugs/import-stores-statistics.md), and the summary names the footer. `--footer-lines 0` gives the former rule |
| W16 | A process refuses a stored format that it does not know | Kept, and stated again on the upgrade page. The readers of logs, SSTables, pieces, change files, the catalog and manifests check the version |
| W17 | A move retries with twice the time | Corrected: 2 to 8 times, by the duration of its last flushes, as the setting's description says |
| B1 | No request, row or recovery ends a server (I12) | Open: [long keys before finalization](../bugs/root-index-exhausts-heap.md), and [fragmentation](../decisions/memory-plan.md#fragmentation), which two attempts did not reproduce. Isolation is the backstop for unknown defects |
| B5 | The status of a request over 257 MiB | Corrected: `RESOURCE_EXHAUSTED`, and `INVALID_ARGUMENT` only for a heap's lower limit |
| B7 | Tokens use memory for the whole window | Corrected, as W4 |
| B9 | A read does not depend on compactions (I7) | Open: after a clock steps back, a cell that had just expired [is visible again](../bugs/backward-step-shows-compaction.md) unless a compaction has removed it |
| B18 | An abandoned write never replaces a later one | Open: W3, and [a collector behind a proxy](../bugs/abandoned-collector-request.md) |
| B19 | Which clients work through an upgrade | Corrected, as W5: those from 6d95c1a5 on |
| B20 | The layout of a rolling restart | Corrected: at least three JournalNodes and ZooKeeper servers |
| B21 | The table of status codes | Corrected: it has the limits of queries and the refusals of roles, and links to the further codes |
| B22 | Work stops at its cancellation | Kept, as W10. The API page now says that a query's started page ends first |
| B23 | Every command has `--json` | Kept: `query`, `rolling plan` and `settings` now have it. `export` writes a file in its own formats |
| B24 | When the cluster waits for a JournalNode | Corrected: [only if a NameNode is down or has rebooted too](../bugs/power-loss-needs-every-journalnode.md). The other statement is gone |
| B25 | How long work stays isolated | Corrected: until its release if it threw, and otherwise it is tried again |
| B26 | A harmful retry of Node's client is refused | Open: [shared options](../bugs/node-shared-options-restore-deleted.md), and [cells without a timestamp](../bugs/node-retry-adds-version.md) |
| B27 | With Froe's packages, an abandoned write precedes the next call | Open: [an extended lease](../bugs/extended-lease-outlasts-delay.md) can outlast the delay of 1 s |

Apart from these, the runbook asked for `table set-max-future` after `admin accept-loss`. The coordinator starts the repair of a metrics table's index by itself.
