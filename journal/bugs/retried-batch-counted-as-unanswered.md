# The simulation counted a retried batch as unanswered

**Found by** `bin/froe simulate --seed 77120042` on 9c6de053: `HEAL_TIME`, "requests are unanswered at the end".

**Cause.** The checker was wrong. Two servers restarted with clocks 74 s apart, so the cluster had no time, and refused server-assigned timestamps, as documented. Each call of a batch was answered with `UNAVAILABLE` at its deadline of 22 s, and the workload repeated it three times. That is 87 s, against the 60 s that the end of a run allows. The seed passes on 0a955337, whose schedule differs, but the test below fails there too.

**Fix.** A refusal for lack of a cluster time restarts those 60 s. No other response does, and a run that passed before is unchanged.

**Tests.** `WorkloadStopTest.acceptsBatchesThatAreRetriedWhileTheClusterHasNoTime` fails without the fix. `reportsRequestsThatNoServerAnswers` shows that the check still fails when it must.
