# Conditional writes that waited for a flush made a server refuse reads

**Found by.** The independent test of [the budget for small requests](small-requests-exceed-heap.md), which introduced it.

**Symptom.** While the memtables were full, every read of 30 keys got `UNAVAILABLE`, in any table.

**Cause.** The waiting writes held the budget's whole reserve.

**Fix.** Writes may use only half of the reserve.

**Test.** `OpenRequestMemoryTest.readsWhileConditionalWritesWaitForFullMemtables`.

**Cost.** Reasoned: half as many conditional writes can wait for full memtables.
