# A write whose postings could never fit got 503 forever

**Found by.** A reading of the collectors' paths, confirmed by a test.

**Symptom.** A remote write of one series with 100 labels and samples of 3,000 days got "other work holds the memory" on an idle server of 512 MB. A collector repeats that, and sends nothing else.

**Cause.** The test of whether postings can ever fit ignored the memory of the request's own body. And each failure of a write's batch became 503.

**Fix.** The test includes what the request holds, and its failure is 413, or 400 for remote write.

**Test.** `CollectorsIT.refusesPostingsThatCanNeverFitInMemory`.

**Cost.** The collector drops that request, like any other above a limit.
