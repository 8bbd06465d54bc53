# `await-replicas` ignored the files of the catalog's mirror

**Found by.** A reading of the code.

**Symptom.** In simulation, a mirror file had lost all replicas, and no report listed it. A later `catalog restore` would have lacked it.

**Cause.** The replica scans covered logs, the catalog and SSTables.

**Fix.** The scan of the logs includes the mirror's finished files. If one stays below two replicas for 20 s, the coordinator writes a new state, which replaces them all.

**Test.** `ReplicaMonitorTest.reportsAndReplacesAMirrorFileThatHasLostAllReplicas`.

**Cost.** Reasoned: one more listing of up to 500 files in each scan.
