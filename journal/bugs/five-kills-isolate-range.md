# Five unrelated kills during one range's recovery closed it for 5 minutes

**Found by.** The independent check of the promises.

**Symptom.** The range missed the 60 s of P4.

**Cause.** The coordinator could not tell a kill from an exhausted heap, so the range might have been what ended its owners.

**Fix.** The exit watcher reads the wait status of the dying process from `/proc`, and its notice reports a SIGKILL or SIGTERM, unless the kernel's count of OOM kills has grown. Such a death makes no work a suspect. A memory monitor in user space sends the same signals, so the exemption ends after 20 kills of one range's owners in 30 minutes. A shorter isolation instead would have let a harmful range end a server every minute.

**Test.** `ExitNoticesTest`; `WorkIsolationTest.healsWithinTheLimitAfterFiveUnrelatedKills`, whose kills now send the notice, and `isolatesARangeWhoseOwnersAreAlwaysKilled`.

**Cost.** Reasoned: work that provokes such a monitor ends 25 servers instead of 5. A kill whose notice is lost, or that also kills the watcher, as the kill of a whole container does, counts as before.

**Open.** Five such deaths without a notice still close the range for 5 minutes, because they look like those that the range causes: `closesOnlyTheRangeWhoseRecoveryKillsItsOwners` gives the coordinator the same evidence, and expects the isolation. A host that crashes goes silent, which already makes no work a suspect. `WorkIsolationTest.healsWithinTheLimitAfterFiveUnrelatedKillsWithoutExitNotices` shows it.
