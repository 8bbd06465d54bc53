# A DataNode that is no HDFS superuser deletes no segment

**Found by.** A review, by reading. A test on real processes shows it.

**Symptom.** The DataNode warns once, and its disks fill with the replicas of deleted segments. `bin/froe deploy` and `bin/froe cluster` run all daemons as one user.

**Cause.** Before a deletion, it checks that the NameNode lists it, so that another cluster's NameNode deletes nothing. HDFS gives that list only to superusers. By reading, such a DataNode also cannot publish its address or its disk counter below `/`.

**Open.** No fix has been run. The DataNode's own heartbeats could replace the list, but do not prove that the same NameNode has answered, and a wrong deletion loses data. The NameNode could make the DataNodes' principal a superuser, which would repair all three, but widens a credential's rights, and needs tests with Kerberos.

**Test.** `SegmentDeletionIT.deletesReplicasOnADataNodeThatIsNoSuperuser`, expected to fail.
