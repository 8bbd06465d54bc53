# Logs kept replacing their files while all DataNodes were slow

**Found by.** `ControlPlaneScaleIT`.

**Symptom.** 380 logs abandoned 2,226 files in three minutes, and the cluster did not recover.

**Cause.** The timeout of a header sync started again with each file and each check of the standby. That of a data sync was reset between an idle log's syncs, and by any switch that happened to be faster.

**Fix.** `OverloadDetector` keeps the last sync of each of the last four files. While all are slow, no sync is abandoned before four times the fastest. One fast sync ends that.

**Test.** `LogWriterTest.stopsReplacingFilesWhileEveryDataNodeIsOverloaded`: 101 to 133 files in three minutes before, at most 12 now.

**Cost.** Reasoned: during such an overload, a log leaves a failed DataNode after up to 9.6 s.
