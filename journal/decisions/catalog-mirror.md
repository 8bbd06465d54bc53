# The catalog's mirror

## Problem

The loss of one catalog file stranded the cluster, and the runbook said to export everything without restarting a server.

## Options

| option | verdict |
|---|---|
| A snapshot every few minutes | Within seconds it refers to deleted compaction inputs and trimmed logs |
| A second synchronous log | Loses nothing, but every heal would wait for six disks instead of three |
| A copy on each coordinator's disk | Added later, as a copy of the mirror: see below |
| Rebuild from the running servers | Fails after the power loss that most often reveals the damage |
| **An asynchronous copy that deletions wait for** | Chosen: at most two small files per second |

Since deletions wait, the mirror's state plus the logs is a cluster that crashed a moment earlier. Lost flushes, compactions and seals are simply repeated. Only a lost *assignment* loses writes, because nothing says which range its epoch belonged to. Those edits are still in the logs, so the restore can count them exactly, at the price of reading every live log.

A restore breaks the assumption that a proof of garbage holds forever: a paused coordinator could mirror later records after the restore has read the mirror, and then delete files. So a write counts only if the catalog's directory still exists after it, and the restore renames that directory first.

## Copies outside HDFS

The mirror is a chain of up to 500 files, and one mistaken deletion can take it together with the catalog. Each coordinator therefore polls it once a second, and keeps the files on its own disk. They are immutable and named by their index, so a restore takes the union of all sources, and nobody has to find the newest copy. A mirror on a second Hadoop file system was rejected: it needs a setting, and deletions would wait for that system.

Deletions do not wait for the local copies, so a restore must recognize a stale one. That revealed a bug: with the mirror's last files lost, it printed `keeps_all_edits: true` although a later flush had trimmed the logs, and left that flush's file to the collector. It now checks that each log still starts where the restored catalog expects.

On 11 processes under 2,000 writes/s, all servers and coordinators were killed, and `/catalog` and `/mirror` deleted. The restore from one coordinator's copy took 3.3 s. All 62,200 acknowledged writes and the 1,000,001 rows of another table were there.

## A bug that the mirror exposed

The mirror shifted the simulation's timing, and a cold restart spread 60 ranges as 11, 11, 10, 10, 9 and 9. Each waiting log had its own retry timer, so some replays had ended before the next log was assigned. One timer now serves all of them.
