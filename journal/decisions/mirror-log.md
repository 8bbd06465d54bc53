# The mirror's log

## Problem

An assignment is published only once a restore would find it. So a quota on the mirror's directory stopped every recovery, against P4. And a working mirror put one file, about ten successive NameNode calls, on every heal: 10 s on 400 servers, where a call took 0.3 to 0.65 s, and 0.35 to 0.45 s on 80 servers with a fast NameNode. After a takeover, that file was the whole state.

## Options

| Option | Verdict |
|---|---|
| Self-describing server logs: a record with the table and bounds before each epoch's edits | Not built. Bounds are not enough. A restore that repeats a lost *seal* can choose another end, and so bring back an unacknowledged write whose retry the next owner has already applied. The record would need the sealed logs, the files and the dead servers: the catalog's records by another name. A split or a table change that is in flight when the stall begins would still block all later messages |
| The same files in a second directory | Covers a quota, but shares the block pipeline and the rename with the mirror |
| A second log, opened at a stall, that starts with the state | The first version. It ended the stalls, but not the latency: a slow NameNode counted as a stall after 0.65 s, and the log then needed its own creation, the state, and two NameNode calls for each write |
| A second log at all times, with the state | Each takeover writes the state once more before its first assignment: 22 MB to five replicas, for 800,000 files |
| The same, synced beside the catalog's log instead of after it | Not built. It saves one sync, but the log could then hold records that never became durable, and a successor reuses their indexes |
| **A second log at all times, with only the records that the mirror lacks** | Chosen |

An earlier entry rejected a second log because each takeover would have to seal it. That was wrong: it holds only records that were already durable, so whatever joins without a gap is a past state.

## What took the NameNode's place

| Call of the first version | Now |
|---|---|
| A check of the catalog's directory after each write, against a restore that has begun | A lease of 5 s, renewed in the background, which the restore waits out |
| A directory that names the log's last index | Created after the publication. For that one call's duration, a takeover would not refuse a catalog that has lost synced records. A restore still finds the edits of lost assignments in the servers' logs |
| The creation of the log, and the state | The creation overlaps the takeover. A standby keeps its last records, so the new log continues from the mirror's last file |

The mirror's files no longer get a further attempt every 150 ms during a recovery, which added up to 16 writes to a slow NameNode. They get one every 2 s, unless a caller waits.

## What went wrong

The first version used the log as soon as the process knew the new cluster version. A successor knows it from the catalog before the mirror has it, and the previous release's restore does not read logs. `FinalizationTest` found that; a new term checks the mirror's state first.

## Cost

Two more open segments, about three NameNode calls a second, and 6 s for each restore. Before finalization there is no log, and a heal waits for the file.

## Result

In the simulation, with every NameNode call for the catalog and the mirror delayed by up to 2 s and the mirror stalled, a crashed server's range acknowledges a write within 0.5 s, also just after a takeover (`CatalogRestoreTest.healsWithoutANameNodeCallForTheMirror`).

## Takeovers, restores and growth

| Concern | Mechanism |
|---|---|
| A restore begins meanwhile | A sync counts for 5 s after a check of the catalog's directory, which repeats every second. A restore waits that time out |
| A takeover | Each coordinator keeps its last 20,000 records, up to 4 MB. The new log continues from the mirror's last file |
| The records are no longer in memory | The message waits for the mirror. If that stalls, the log gets the whole state |
| The log loses its end | A directory `end-INDEX`, created in the background, makes a restore report that |
| Growth | Closed files and earlier logs are deleted when the mirror has caught up, or after a state |
