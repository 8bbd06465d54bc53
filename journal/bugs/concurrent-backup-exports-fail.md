# Concurrent exports of one backup failed

**Found by.** The independent test of the operator's tools, once. Four threads reproduce it in the first round.

**Symptom.** An export ended with "cannot rename", or a manifest was missing just after its export had succeeded.

**Cause.** Each export deleted a file's target before it renamed its own copy. That removed the other export's finished file for a moment, and HDFS refuses the second of two renames.

**Fix.** The rename comes first, which replaces a local file atomically. If it is refused, a target with the same checksum counts as success, and only another one is deleted.

**Test.** `BackupCopierTest.completesConcurrentExportsOfOneBackup`, on the local file system, and on a subclass that refuses renames as HDFS does.

**Cost.** The later export reads the contested file once.
