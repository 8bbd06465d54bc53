# The files that a replay had spilled stopped all writes of the new owner

**Found by.** The independent test of recovery, by reading. A simulation confirmed it.

**Symptom.** After the first flush of a range whose replay had spilled `compaction.throttle-files` files, the server refused all writes until a compaction of the whole backlog ended. Packed rows with long keys expand enough for that.

**Cause.** The throttle took the largest file count of any range as the sign that compactions are behind.

**Fix.** The files that the current epoch's replay has spilled do not count. Each later flush still does.

**Test.** `ReplayBudgetTest.filesThatAReplayHasSpilledDoNotStopWrites`.

**Cost.** None, by reasoning.
