# A token without start_time was applied again, although it was repeated 2 s before

**Found by.** The independent test of the clients.

**Symptom.** A write that was repeated every 2 s counted a second time after `token.window`.

**Cause.** Such a token was dated at its first application, and a repeat did not renew it.

**Fix.** A repeat in a later second logs an edit with the token and no mutation, so the renewal is as durable as the write. Refusing these tokens was rejected: the API defines them as valid, at the risk of a second application after a gap longer than the window.

**Test.** `RangeTokenTest.keepsTheRenewalOfAToken`, and `BigtableServiceTest.renewsATokenWithoutAStartTimeAtEachRepeat`.

**Cost.** Reasoned: one small log record for each such repeat.
