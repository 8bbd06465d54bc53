# A range that moved during a rule change read with the old rule

**Found by.** The independent follow-up test.

**Symptom.** After a change to one version had returned, 3 of 20 reads still returned two.

**Cause.** The range logged the rule change when it opened, but nothing waited for that edit, and reads started before it.

**Fix.** A range refuses reads until its last rule change is visible. Awaiting the edit before the table resumes, as first suggested, would have missed a server on which the table is not suspended.

**Test.** `RangeSchemaTest.readsNothingWithTheRuleThatEndedBetweenAssignmentAndOpening`.

**Cost.** Reasoned: such reads wait for one log sync.
