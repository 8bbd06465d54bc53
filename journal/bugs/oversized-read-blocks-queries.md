# A read of metrics that could never fit was repeated for 25 s

**Found by.** An independent check of [the queue for large reads](large-metric-reads-fail-each-other.md), which caused it.

**Symptom.** On an idle server of 512 MB, a remote read of 1.2 million samples got 503 after 28 s instead of 400. Meanwhile it occupied the thread for large reads.

**Cause.** A request charges its samples and its response to the `queries` budget separately. Each part compared only itself with the limit, and took the other part for other work.

**Fix.** `CallMemory.checkLimit` compares their sum with the limit, whichever part grows. Remote read and the label calls get 400 in the first attempt that reaches it.

**Test.** `CollectorsIT.refusesAReadWhoseResponseDoesNotFitBesideItsSeries`.

**Cost.** Reasoned: none. A label call whose response alone exceeds the budget gets the documented 400 instead of 413.
