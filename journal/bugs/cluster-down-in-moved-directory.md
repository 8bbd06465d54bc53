# `cluster down` in a moved directory reported success, and stopped nothing

**Found by.** A review of the code, shown on real processes.

**Symptom.** The command printed that the cluster is stopped, and its processes kept running.

**Cause.** A recorded pid counted only if its command line had the present path of the node's configuration file.

**Fix.** It also counts if the command line names that node's file in any directory, and the process has an open file in this one. So a copy of the directory does not stop the original's processes. This needs `/proc`; a move to another file system is a copy.

**Test.** `NodeProcessTest.findsTheProcessOfAMovedDirectoryButNotOfItsCopy`.

**Cost.** None.
