# With `namenode.accept-old-disk`, safe mode never ended

**Found by.** The third independent test of operations.

**Symptom.** A NameNode on a copy of its disk stayed in safe mode with all DataNodes live, and refused `-safemode leave`.

**Cause.** The setting turned off only Froe's check. HDFS has its own for replicas with later generation stamps. By reading, the NameNode would also have issued the IDs and stamps of those replicas again.

**Fix.** With the setting, both counters jump above all that the lost edits can have used. The later replicas are then those of unknown files, and are deleted. Forcing the exit from safe mode was rejected, because it leaves the reuse.

**Test.** `OldNameNodeDiskIT.servesTheEarlierFilesOfADiskThatTheOperatorAccepts`.

**Cost.** Block IDs have 16 digits afterwards.
