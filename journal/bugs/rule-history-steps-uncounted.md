# Reads of a family with many changes of its max-age rule stayed on the network threads

**Found by.** A review of the code. A unit test confirmed it.

**Symptom.** A read of 1,000 columns after 100 rule changes did not move to a pool, although it processed 100,000 events. A family may have 1,000 changes, and the same threads answer pings.

**Cause.** Each column and each time-range delete visits all changes of its family. Only rules that count versions charged any of that work.

**Fix.** Each visited change counts as a step of the read.

**Test.** `RuleHistoryWorkTest`.

**Cost.** Reasoned: such reads move to a pool sooner.
