# Steps of all clocks of under a minute each hid cells early

**Found by.** A reading of the guarantees.

**Symptom.** In the simulation, six steps of 50 s, 15 s or 60 s apart, hid cells that had over two minutes left.

**Cause.** The coordinator recorded a jump only if one step exceeded a minute. A first fix added up the steps that the retention time still lacked. That missed steps that are further apart than their length, since each server's retention time follows those by itself. A takeover also forgot the sum.

**Fix.** The catalog keeps the sum of all steps in `ClockJump.step_sum_micros`. Above a minute it becomes a jump, during which no retention time catches up. So at most a minute of steps is followed without the operator.

A sum of under a minute decays by 500 ppm, or 43 s a day, which is the highest drift that NTP corrects. A backward step lowers it, down to minus a minute, and a slew is no step, since it also changes the monotonic clock. Clocks that get ahead more slowly than that cannot be told from right clocks beside a slow monotonic one.

Version 5 cannot read the two new fields, so before finalization a takeover still forgets a sum of under a minute.

**Test.** `RetentionTimeTest.subtractsTheDriftFromTheSumOfSteps` has the decay. `RetentionTimeTest.hidesNoCellAfterStepsThatTheRetentionTimeHasFollowed`, `addsUpStepsAcrossTakeovers` and `needsNoOperatorForStepsThatAreCorrected`. None runs long enough to show the decay.

**Cost.** Reasoned: one catalog record for each step of over 2 s. Two right corrections of 40 s within an hour now need `admin accept-time`, like one of 80 s.
