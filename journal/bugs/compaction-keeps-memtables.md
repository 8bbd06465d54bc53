# A long compaction kept flushed memtables, and ended its server

**Found by.** A heap dump of [the case of the root index](root-index-exhausts-heap.md), which still ended a server after that index was bounded.

**Symptom.** A server of 256 MB exited with `OutOfMemoryError` under plain writes. 158 MB of its heap were two memtables that had been flushed.

**Cause.** A compaction held its range's view to keep the input files open. The view also has the active and the frozen memtable, which leave the `memtables` budget at their flush. Any compaction that outlasted those flushes kept them, whatever the keys.

**Fix.** A compaction holds only `CommittedFiles`. So do the search for a split key, the load of saved tokens and the measurement of inherited files. A read still holds its view, for one page.

**Test.** `LiveHeapTest.compactionKeepsNoFlushedMemtable`, which found 17 MB without the fix.

**Cost.** None.
