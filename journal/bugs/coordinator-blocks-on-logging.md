# A hung local disk under the active coordinator blocked all recoveries

**Found by.** The second independent test of the core.

**Symptom.** A killed server's ranges did not serve for the 80 s of the fault, and the standby never took over.

**Cause.** The event thread blocked in a log message. The process kept its lock and answered pings, and its only self-check ran on that thread.

**Fix.** A timer yields the election once the event thread has not run a task for 15 s. It has its own thread: the test of this fix found that a DataNode's death also blocks the shared timer. Asynchronous logging would have covered only this cause, and would lose the last messages before an exit.

**Test.** `SlowTakeoverTest.standbyReplacesACoordinatorWhoseEventThreadHangs`.

**Cost.** None.
