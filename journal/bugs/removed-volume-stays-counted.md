# The replicas on a disk that was removed from a running DataNode stayed counted

**Found by.** An independent check.

**Symptom.** Two running DataNodes each lost one of two disks. After 28 s `admin await-replicas`, on which `rolling` relies, reported three replicas of every file, although some blocks had one. No log named a failed volume.

**Cause.** HDFS checks a volume only after an I/O error. That check passes on an empty mount point, because it creates the missing directories.

**Fix.** Twice a second, `VolumeMonitor` looks for each volume's `current/VERSION`, and hands a volume without it to HDFS as failed. The NameNode then copies its blocks. The node reports no replica as lost while it has a failed volume. No new block or segment goes to such a volume. A node exits if it loses its last volume, or more than `dfs.datanode.failed.volumes.tolerated`.

**Test.** `DataNodeChangesIT.restoresTheReplicasOfADiskThatIsRemovedFromARunningNode`, and `SmallBlockVolumePolicyTest`.

A second check unmounted one of two disks of three running DataNodes. HDFS's disk check created its directories on the mount points, new blocks went there, and 5 files had no replica after the remount. With the fix, its script finds no block there and no lost row.

**Cost.** Two `stat` calls a second for each volume, and one for each new block.

**Limit.** The verdict shows the missing replicas, and only the DataNode's log and HDFS's metrics name the volume. A disk that fails while the kernel still caches that file's entry is left to HDFS's own check.

## A restart formatted the empty mount point

**Found by.** An independent check of that exit, which was then undone until this fix.

**Symptom.** A DataNode that started while its disk was unmounted formatted the mount point. Writes went there, and the remount hid them: after three nodes' disks were absent for 30 s, 12 to 14 files had no replica.

**Cause.** An unmounted disk looked like a replaced one. Only the mount table tells them apart.

**Fix.** `MountGuard` stores in HDFS, for each address and data directory, its mount point and its path within its file system. An unformatted directory counts as a failed volume if it is now on the file system that contains that mount point. The second value shows this behind a container's bind mount. An empty disk at the same mount point, or another path, joins as before. A running node exits only after it has stored that record.

**Rejected.** A local record: `node.directory` may be on that disk, and `/dev/shm` does not survive the reboot after which a mount fails. `/etc/fstab`: it lacks other mounts, and a container has none.

**Test.** `MountLocationTest`, and `DataNodeChangesIT.exitsWithoutItsOnlyDiskAndFormatsOnlyAMountedOne`, which stores the record itself because a test cannot mount. With real mounts, three DataNodes were killed and restarted while unmounted. Before the fix, 12 files had no replica. After it, the nodes exited until the remount, and no file or acknowledged write was lost.

**Cost.** The directory `/froe-mounts-1` in HDFS, which earlier releases ignore.

**Limit.** There is no record before a DataNode's first start with this release, at a new address, or for [one that is no superuser](datanode-needs-superuser.md). A mount point that an earlier release has formatted is accepted.

## The guard refused a new disk, and missed three unmounts

**Found by.** An independent check of that fix.

**Symptom.** An empty DataNode never started if its disk was now a bind mount of a subdirectory, or the root disk. And blocks still went to a mount point: behind a container's bind mount of a subvolume, where the original of a copied data directory remained, and after an unmount while the starting node waited for a NameNode.

**Cause.** The mount table cannot tell those new layouts from an unmount. The guard compared only the paths' suffixes, skipped formatted directories, and checked once.

**Fix.** A directory is refused if it is now on a mount above its recorded one, or has another path within its file system, unless it is formatted and has the latest disk counter. The message names the file `accept-mount`, with which the operator accepts the directory. The node deletes that file once it has stored the new location. It also exits if a location changes before HDFS has started.

**Test.** `MountGuardTest`, and the integration test above.

**Cost.** An empty or outdated directory with such a new layout needs that file. By reasoning, a start makes one more call to the NameNode for each formatted directory.

**Limit.** Two paths within a file system count as equal if they differ in only one name after the first, so that a recreated container's new volume needs no operator. A subvolume `/srv/a` that the host mounts at `/srv/b` therefore stays undetected behind a bind mount: `MountGuardTest.refusesAnUnmountedSubvolumeWhosePathDiffersInOneName` is expected to fail. By reading, a running node misses a lazy unmount that uncovers a formatted directory, so delete the original of a copied one.
