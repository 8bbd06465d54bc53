# A row that took over 10 s to send was never written

**Found by.** A lead of the independent test of clients, shown in the simulation.

**Symptom.** On a slow link, each attempt was abandoned, and the write failed after 90 s.

**Cause.** The attempt timeout doubled for reads only.

**Fix.** It doubles for every operation.

**Test.** `ClientFaultTest.writesRowWhoseTransferExceedsTheAttemptTimeout`.

**Cost.** Reasoned: a write to a silent owner is resent less often.
