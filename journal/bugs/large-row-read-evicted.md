# A large row could not be read while another scan ran on its server

**Found by.** The second independent test of clients.

**Symptom.** At 1 GB, every read of a row of 60 MiB ended with `UNAVAILABLE` beside one other scan. Google's Java and Node clients exhausted their retries.

**Cause.** The row alone exceeded the hard limit of `StalledScans`, above which even a stream that makes progress is evicted. A client resumes only after a whole row.

**Fix.** The earliest batch of at least the mean size does not count towards the hard limit, so one large row always completes. It is still evicted if its client stalls for a second.

**Test.** `LargeRowTest.sendsARowAboveTheHardLimitBesideAnotherStream`.

**Cost.** Reasoned: unsent rows can take one row plus the hard limit, instead of the larger of the two.
