# Writes were lost after a NameNode had accepted an old disk

**Found by.** The independent test of the operator's tools.

**Symptom.** Servers kept running through the repair with `namenode.accept-old-disk`, and the verdict was healthy. After one server was killed, 600 of 2,000 rows were missing from a table that was created after the repair.

**Cause.** A sync involves only DataNodes. The log directories were in the old image, so the directory check passed, while the open log files were not.

**Fix.** With the setting, the NameNode waits until every directory check has expired, and then records the restore durably, as the modification time of `/.froe-restored`. A log writer reads that ID before it creates its first file, and again before it extends its check. A new ID fences it: a server exits, and a coordinator starts a new term. Nothing else writes the marker, so no ordinary fault can trigger this.

A check that the newest log file exists was rejected by reading. The image can have that file without its block, and a writer can create its next file, after a gap, before the check runs.

The runbook's procedure was incomplete too. After a compaction and a takeover that followed the copy, the cluster became healthy only with `admin accept-loss` and a purge of the damaged tables.

**Test.** `OldNameNodeDiskIT.fencesEarlierWritersAtEachRestoreButNotAtARestart`. The models have no restore of the namespace.

**Cost.** One more read from the NameNode at each renewal, which is every 2 s for a server. Each start with the setting takes 22 s longer, and ends all servers.
