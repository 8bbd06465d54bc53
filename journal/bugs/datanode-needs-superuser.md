# A DataNode that was no HDFS superuser deleted no segment

**Found by.** A review, by reading. A test on real processes shows it.

**Symptom.** The DataNode warned once, and its disks filled with the replicas of deleted segments. `bin/froe deploy` and `bin/froe cluster` run all daemons as one user.

**Cause.** Before a deletion, it checks that the NameNode lists it, so that another cluster's NameNode deletes nothing. HDFS gives that list only to superusers.

**Fix.** The NameNode's confirmed "not found" names its block pool. A DataNode that is denied the list deletes a replica if that is its own block pool, and it has not been declared lost. The evidence is in the deciding response, so it is from the same NameNode. Superusers decide as before, and an earlier release's NameNode names no block pool.

**Rejected.** The DataNode's own heartbeats: they do not prove that the same NameNode has answered.

**Test.** `SegmentDeletionIT.deletesReplicasOnADataNodeThatIsNoSuperuser` and `keepsReplicasOnAnOrdinaryUsersDataNodeWhoseNameNodeIsFormattedAgain`. Neither uses Kerberos.

**Cost.** Reasoned: two more NameNode calls for each replica that such a DataNode deletes.

## It publishes nothing

**Open.** Such a DataNode cannot write below `/`, so it publishes no address, disk counter or [mount](removed-volume-stays-counted.md). An old image of its disk, or an unmounted disk, is therefore not detected. The NameNode could make the DataNodes' principal a superuser, or those directories writable for all users. The first lets a DataNode's credential delete every file, and the second lets any user forge the evidence of a rollback. Neither was built.

**Test.** `SegmentDeletionIT.publishesTheAddressOfANewDataNodeThatIsNoSuperuser`, expected to fail.
