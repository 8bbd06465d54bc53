# Early writes

## Problem

Telemetry writes are blind, yet they waited for the whole replay: 8.8 to 12.1 s with a full backlog at the baseline, of which the reassignment took 1.1 to 1.2 s. HBase had such a feature (distributed log replay) and removed it after it lost data, so the question was what makes it safe here.

## Why it is safe

- A new epoch sorts after every edit of the dead log, and tombstones mask by sequence number. The result does not depend on which arrives in memory first.
- No flush starts before the replay ends, so the flushed sequence number never passes an unreplayed edit.
- Anything that depends on the old state waits: reads, conditional writes, server-assigned timestamps, and tokens that the dead server may have seen.

## The log files that such a range keeps

A range that cannot flush keeps its log files, and would throttle the healthy ranges of its server. It therefore keeps its early records in memory, and appends them again when it is asked to flush.

The first version limited these records only by a share of the heap. With small log files, appending them again could itself exceed the backlog limit, and ask for the next round at once. They are now also limited to one log file. A flush of such a range with nothing to append sleeps briefly, because the scheduler repeats it as soon as it returns. Both problems were found by reading the scheduler, not by a test.

## Evidence for the default

1,000 simulation seeds with early writes on gave no lost, repeated or misordered write. 241 of the first 300 had an early write. Ten seeds failed for other reasons: nine missed a liveness limit, with early writes off as well, and in one a dead server forwarded a write. Only one of the 300 appended early writes again, so `EditOrderFailureTest` scripts that case with a second crash.

## Gain

With a full backlog all ranges accept writes after 1.03 to 1.11 s, and heal after 2.96 to 3.13 s. With `range.early-writes=false` the two times are equal (1.33 s in one run with a fifth of the backlog, where the default gave 0.66 and 1.00 s). The chaos test runs with the default, which is on.

## Limits of early writes

| resource | limit | how it is freed |
|---|---|---|
| memory, counted with a copy of the row key for each mutation | `range.early-write-memory-fraction` of the heap | From half of the limit, the largest range *spills*: it writes its memtable, with every tombstone, and its log records to two uncommitted files. The first flush commits the former. The unflushed changes of a [change stream](../../docs/internals/change-streams.md) stay in memory, compressed |
| log records | a quarter of `log.max-files` files, and at least one | Not before the replay. If they keep a log file beyond `log.max-files`, they are appended to the log again |

A spill advances no flushed sequence and releases no log file, so a crash discards it. It needs a finalized version.
