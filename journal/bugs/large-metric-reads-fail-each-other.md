# Concurrent large reads of metrics failed each other

**Found by.** An independent check of collectors.

**Symptom.** 16 concurrent `/api/v1/series` calls for 50,000 series all got 503, although one alone succeeded.

**Cause.** Each reserves memory as it goes, so together they filled the `queries` budget before any had finished.

**Fix.** A read that lacks memory releases what it has, and is repeated on one thread for all such reads, until 25 s after its start. A call that arrives while the budget is full still gets 503.

**Test.** `CollectorsIT.answersConcurrentReadsThatFitInMemoryOnlyAlone`.

**Cost.** Reasoned: such a read does part of its work twice, and fails after 25 s instead of at once if other work keeps the memory.
