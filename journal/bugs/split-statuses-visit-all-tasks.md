# Each event of the split queue visited all tasks

**Found by.** A profile of the coordinator during 400 recoveries.

**Symptom.** `TaskScheduler.createStatuses` took 40% of a core.

**Cause.** After each series of events, it rebuilt every log's status from that log's tasks and outputs.

**Fix.** A log keeps its status until one of its tasks or outputs changes. An update still copies one reference for each log.

**Test.** `TaskSchedulerTest.rebuildsOnlyTheStatusesOfChangedLogs`. The gain is not measured.

**Cost.** None.
