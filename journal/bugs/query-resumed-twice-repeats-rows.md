# A query that was resumed twice counted rows twice

**Found by.** The independent check of SQL, from the code.

**Symptom.** `COUNT(*)` of a table with 40,000 rows returned 60,090 with the status OK. It took two resumptions of one aggregate or sort, and a second server that could not start all unread intervals at once, or whose state had outgrown a token. Losing a server lowers a query's parallelism, so two kills were enough.

**Cause.** A token described the unstarted intervals by the start of the first and the end of the last. In a first attempt, the keys between them are outside the plan. After a resumption they include the rows that the earlier attempt's parallel pages had added to the state. The test resumed from every token, but only from those of a first attempt.

**Fix.** The bounds of a new token are clipped to those of the token that the call received.

**Test.** `QueryApiTest.secondResumptionRepeatsNoRowOfTheFirstAttempt`.
