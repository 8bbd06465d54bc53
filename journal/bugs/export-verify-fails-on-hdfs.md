# `backup export --verify` repaired nothing on HDFS

**Found by.** The independent test of backups.

**Symptom.** It exited with 1 at the first damaged file.

**Cause.** Only a different checksum counted as damage, and HDFS throws instead.

**Fix.** A read error counts too. The test showed that Hadoop reports a local disk's error as an `Error`, which is now converted.

**Test.** `BackupCopierTest.replacesAFileWhoseReadFails`.

**Cost.** None.
