# Held reads of many keys made a server refuse reads of healthy ranges

**Found by.** A lead of an independent test, shown on real processes.

**Symptom.** With 256 MB, 105 reads of 1,500 keys waited for one range whose owner was dead. All 146 later reads of 30 keys in a healthy range got `UNAVAILABLE`.

**Cause.** The hold buffer counts only the page that waits. The whole request stays in `small-requests` or `requests`, which therefore filled first.

**Fix.** A page fails instead of being held while the other requests use over three quarters of its budget, unless its range merely moves, or it waits for its own server's back pressure. Evicting the reads that have waited longest was rejected by reasoning: under overload, those are about to be served.

**Test.** `OpenRequestMemoryTest.readsAHealthyRangeWhileReadsOfManyKeysAwaitARecovery`.

**Cost.** A quarter fewer such reads can wait for a recovery.
