# The replicas on a disk that was removed from a running DataNode stayed counted

**Found by.** An independent check.

**Symptom.** Two running DataNodes each lost one of two disks. After 28 s `admin await-replicas`, on which `rolling` relies, reported three replicas of every file, although some blocks had one. No log named a failed volume.

**Cause.** HDFS checks a volume only after an I/O error. That check passes on an empty mount point, because it creates the missing directories.

**Fix.** Twice a second, `VolumeMonitor` looks for each volume's `current/VERSION`, and hands a volume without it to HDFS as failed. The NameNode then copies its blocks. The node reports no replica as lost while it has a failed volume.

**Test.** `DataNodeChangesIT.restoresTheReplicasOfADiskThatIsRemovedFromARunningNode`.

**Cost.** Two `stat` calls a second for each volume.

**Undone for a DataNode's last volume, and beyond `dfs.datanode.failed.volumes.tolerated`.** The DataNode exited then. In an independent check its supervisor restarted it, and it formatted the empty mount point. Writes went there, and the remount hid them: after three nodes' disks were absent for 30 s, 14 files had no replica. Such a node now keeps running as before, stores no segment on that volume, and its replicas stay counted. Only that check's script covers this case. An exit with code 2 would keep systemd from restarting it, but not every supervisor.

**Limit.** The verdict shows the missing replicas, and only the DataNode's log and HDFS's metrics name the volume. A disk that fails while the kernel still caches that file's entry is left to HDFS's own check.
