# Several steps of recovery and flush trusted their input, or had no bound

**Found by.** The independent review of the kinds of defects, by reading.

**Symptom.** None was seen on real processes.

**Cause.** A fetch that ended early would have lost the last edits, which dense counters do not reveal. A series block replaced the log without ever being decoded. A slow range beside a busy one could be recovered with thousands of runs, of which each read holds a block. A memtable did not count its copies of range edits.

**Fix.** A worker states the length of its response, and the owner compares it. A writer decodes each series block, and uses the general codec if the content differs. A replay copies a range's runs after the first 256 into its segments. Memtables count their range edits.

**Test.** `SplitFaultTest.refusesAFetchThatEndsBeforeItsLastBlock` and `StandbyStoreTest.limitsTheSourcesOfARangeWithManySmallRuns`. No input is known that fails the check of series blocks.

**Cost.** The response to a fetch has one more frame. By reasoning, flushes and compactions of time series need the processor time of one more scan.
