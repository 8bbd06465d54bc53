# A write whose token was forgotten was repeated until its deadline

**Found by.** Seed 90002684 of the simulation, as a heal time of over 60 s.

**Symptom.** A split left a server short of token memory, so it forgot its idle clients. One of them had a write with an unanswered attempt. That write stayed pending for a minute on a healthy cluster.

**Cause.** The client repeated every write whose token had expired. That helps a write that can take a new token. One with an unanswered attempt must keep its own, which the range never accepts again.

**Fix.** Such a write ends with `UNKNOWN` at the first refusal.

**Test.** `TokenHorizonTest.reportsAnUnknownOutcomeAsSoonAsTheOwnerHasForgottenTheToken`. The seed passes.

**Cost.** None: the write ended with `UNKNOWN` before, at its deadline.
