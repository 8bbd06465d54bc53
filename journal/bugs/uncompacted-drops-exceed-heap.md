# Dropped row ranges stayed in the heap without a limit

**Found by.** The independent review of the kinds of defects, by reading.

**Symptom.** A server with 256 MB exited with `OutOfMemoryError` after 9,000 drops with prefixes of 4 KB in a range of 54 MB. That run had `compaction.min-interval=1h`, in place of a range whose many cells make as many drops too little garbage. In an almost empty range, merges removed 20,000 drops in time.

**Cause.** Each read consults all drops of its range, so an open file keeps them in memory. A flush therefore moved them out of the `memtables` budget, and freed nothing until a full compaction.

**Fix.** A server measures the drops of its ranges as it accepts new ones, and refuses them above `maxDropBytes`. Waiting for a compaction was rejected: in a large range, a few thousand drops start one only after `compaction.max-interval`. Ranges that have had no drop since they were opened are not counted.

**Test.** `DropMemoryTest`.

**Cost.** A new limit, by calculation: at 1 GB, about 130,000 uncompacted drops with short prefixes, or 3,000 with prefixes of 4 KB. DropRowRange then fails until a compaction, which `froe admin compact` starts.
