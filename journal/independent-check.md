# Independent check of the promises

Froe's tests and its code share authors, so they can share a wrong assumption. A model that wrote
none of the store listed the documented promises, and checked them with its own model-written
recorder and checker. That program is not in the repository, and shares no code with `froe-testing`.

## Promises and checks

| Promise | Source | Check |
|---|---|---|
| An acknowledged write survives | P1 | Each write to a shared row also adds 1 to a marker cell of its own in that row. A final scan must find the marker, and every single-writer row's last value |
| No acknowledgment with two DataNodes | P1 | Three of five DataNodes are paused; no write that starts 200 ms later may succeed before they resume |
| Reads are current and never go back | P2 | Each row's history is linearizable |
| Edits apply once, in order; nothing deleted returns | P3 | No marker exceeds 1. All puts have one timestamp, so only their order decides |
| One server's loss heals in 60 s; other ranges serve | P4 | 12 probes write and read in a loop. The server restarts only after all have succeeded |
| A dead server acknowledges nothing | P5 | A paused server gets 100 more requests after it is listed as `DEAD`, and then resumes |
| A write is atomic in its row | guarantees.md | Two columns are always written together, and must be read as equal |
| A refused write is never applied; an unknown one at most once | guarantees.md, clients.md, api.md | Its marker is 0, or at most 1 |
| A repeated token is not applied, also after recoveries, moves and splits | api.md | Failed attempts go to another server, and a twentieth of the tokened writes are repeated at the end |
| Limits, status codes, an invalid entry in a batch, max-versions | api.md | 22 checks without faults |

## Method

The cluster had 4 servers, 5 DataNodes and 2 coordinators on one loaded machine, with
`log.file-size=2MB`, `log.max-files=8`, `server.memory=384MB`, `split.task-size=1MB` and
`range.split-size=512KB` (3MB for seed 1).

- 36 threads sent puts, deletes, increments, compare-and-set and reads to 240 rows, with skew: 16
  through `froe-client`, 16 through plain Bigtable stubs, and 4 through stubs with tokens.
- 4 threads sent batches of unique puts, overwrites and row deletes to single-writer rows.
- For seeds 2 and 3, operator moves, splits, flushes and compactions overlapped the faults.
- The 11 kinds of fault were SIGKILL or SIGSTOP of a server: alone, with the coordinator, with two
  DataNodes, or with two more servers; pauses of one or three DataNodes; a pause or a kill of all
  servers, coordinators and DataNodes; and a kill of every process.

The markers settle which writes of unknown outcome were applied, so the search for a linearization
is exhaustive. To show that the checker can fail, each run repeats the search with one read per row
changed to an overwritten value. It rejected all 957 changed histories.

## Counts

| Seed | Faults | Operations on shared rows | Batch writes | Unknown and applied | Requests to a dead server | Violations |
|---|---|---|---|---|---|---|
| 1 | 8 | 312,743 | 773,700 | 25 | 0 | 0 |
| 2 | 21 | 687,205 | 1,840,500 | 59 | 169 | 0 |
| 3, server pauses only | 6 | 293,784 | 822,000 | 12 | 1,045 | 0 |
| 4, the same without operator commands | 7 | 329,856 | 944,000 | 21 | 1,211 | 0 |

Seed 1 ran on 5ca3c21, and the others on 27ab449. No request to a dead server succeeded, and no call
of `froe-client` failed. All 22 API checks passed.

| Fault | Longest probe, its ranges | Longest probe, other ranges |
|---|---|---|
| Server killed, also with two DataNodes or the coordinator | 2.3 s | 0.3 s |
| Server killed, coordinator paused | 6.0 s | 0.6 s |
| Server paused | 5.2 s | 0.2 s; once 4.1 s |
| DataNode paused | | 1.3 s |
| Every process killed, including the restart | 20.7 s | |

## Findings

1. The README's `admin fence server-0` hung. Its only endpoint was the fenced server, which exits
   before it forwards the answer, and the client retried the refused connection under a 30 minute
   timeout. The test had used another server's endpoint. The command now calls the other servers
   first, and an admin call fails after 30 s of refused connections.
2. guarantees.md said that every status but OK and `UNKNOWN` means "not applied". A write with a
   token can get `DEADLINE_EXCEEDED` and be applied. The page is corrected.
3. In one of seven server pauses with operator commands, a range that another server had owned just before stalled for
   4.1 s. The likely cause is an operator move to the paused server before it was suspected; the
   logs do not confirm it. Seven pauses without operator commands showed at most 0.2 s.
4. One of three DataNode pauses delayed a probe (a write and a read) by 1.3 s; the target is 1 s.
   The machine's load average was two to three times its core count.

The demo passed in 45 s. SIGINT after 5 s and after 30 s left no process and no file.

## Not covered

Power loss, partitions, lost or corrupt replicas, clock skew, `--ha`, TLS, Google's client libraries,
and backlogs of full size. Scans over several rows were checked only after the faults.

## Repeat on commit `0763cbf`
Seed 5, 4 minutes: 14 faults, 586,876 operations checked for linearizability and 1,482,600 batch writes, with no violation. Three later fixes were not covered: the takeover's directory retry, tokens after a clock jump, and the NOT_FOUND race.
