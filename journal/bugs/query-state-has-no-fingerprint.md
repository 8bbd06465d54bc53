# Servers of two builds could misread each other's query state

**Found by.** A design review.

**Symptom.** Merged with another plan, the float 2.5 of a page arrived as the integer 1088, without an error. Any change of the planner or of an accumulator would have done that during a rolling upgrade.

**Cause.** The owner, the receiving server and a resuming server each plan from the text, and pages and checkpoints have no types.

**Fix.** `PlanFingerprint` hashes the operators, the types and a revision of the engine. The request for a page has it, the page starts with it, and the resume token has it. A missing one counts as different, and the hash of the query has moved to a new field of the token, so that 97f906be refuses the new tokens too.

**Test.** `PlanFingerprintTest`, and `QueryApiTest.serversRefuseTheTokensAndRequestsOfAnotherPlan`.

**Cost.** Ten bytes and one pass over the plan for each page. Until finalization, queries [use the pages and tokens of 97f906be](version-5-had-two-meanings.md) instead.
