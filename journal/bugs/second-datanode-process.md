# A second DataNode process in the same directory removed the running one's open replicas

**Found by.** The independent tests of the log and of operations.

**Symptom.** A DataNode that was started with another port and a running one's directory moved the live `rbw` directory aside, and only then exited at HDFS's lock. Log files lost all three replicas.

**Cause.** Froe's rollback check ran before HDFS locked the directory, and took the running process's advancing counter for a rollback. The NameNode's and ZooKeeper's repairs, and a server's removal of scratch files, also ran without a lock.

**Fix.** Every daemon first locks `node.directory` for its role (`DirectoryLocks`), and HDFS daemons also each storage directory. The same lock file in a NameNode's directory made HDFS refuse the first format, so the repair of images takes HDFS's own `in_use.lock`.

**Test.** `HdfsMetadataFaultsIT.refusesASecondProcessInTheSameDirectory`.

**Cost.** Two processes of one role can no longer share a `node.directory`.
