# The catalog's mirror

## Problem

The loss of one catalog file stranded the cluster, and the runbook said to export everything without restarting a server.

## Options

| option | verdict |
|---|---|
| A snapshot every few minutes | Within seconds it refers to deleted compaction inputs and trimmed logs |
| A second synchronous log | Loses nothing, but every heal would wait for six disks instead of three |
| A copy on each coordinator's disk | Independent of HDFS, but without HDFS there is no data to catalog, and the operator would have to find the newest copy |
| Rebuild from the running servers | Fails after the power loss that most often reveals the damage |
| **An asynchronous copy that deletions wait for** | Chosen: at most two small files per second |

Since deletions wait, the mirror's state plus the logs is a cluster that crashed a moment earlier. Lost flushes, compactions and seals are simply repeated. Only a lost *assignment* loses writes, because nothing says which range its epoch belonged to. Those edits are still in the logs, so the restore can count them exactly, at the price of reading every live log.

A restore breaks the assumption that a proof of garbage holds forever: a paused coordinator could mirror later records after the restore has read the mirror, and then delete files. So a write counts only if the catalog's directory still exists after it, and the restore renames that directory first.

## A bug that it exposed

The mirror shifted the simulation's timing, and a cold restart spread 60 ranges as 11, 11, 10, 10, 9 and 9. Each waiting log had its own retry timer, so some replays had ended before the next log was assigned. One timer now serves all of them.
