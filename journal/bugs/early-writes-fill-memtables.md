# Early writes filled the memtables, and stopped the new owner's healthy ranges

**Found by.** The independent follow-up test of the leads.

**Symptom.** During a cold recovery, 8 MB of log records with keys of 1,000 bytes and 500 cells took 530 MB of memtables. Writes to a healthy table failed for 29 s.

**Cause.** The limit of early writes counted log bytes, which have each row key once. A memtable can hold it for each cell, and a recovering range cannot flush.

**Fix.** An early write is charged with the size of its entries. Further ones wait for the replay.

**Test.** `EarlyWriteTest.limitsTheMemtableOfRowsWithLongKeys`.

**Cost.** By reasoning, a server accepts fewer early writes before they wait: about a third as many for rows of several small cells with short keys.
