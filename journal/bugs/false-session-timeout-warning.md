# A node warned that ZooKeeper had granted `sessionTimeout=0ms`

**Found by.** A lead of an independent test.

**Symptom.** The warning told the operator to change correct settings.

**Cause.** It used Curator's copy of the timeout, which is 0 until the event thread has set it. The race that leaves it at 0 was not reproduced: delaying the creation of the handle did not show it.

**Fix.** The check asks ZooKeeper's handle, and ignores one without a session.

**Test.** `CuratorLockServiceTest.reportsTheGrantedTimeoutIfCuratorHasRecordedZero`, which injects the 0.

**Cost.** None.
