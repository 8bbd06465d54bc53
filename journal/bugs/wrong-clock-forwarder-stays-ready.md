# A server with a wrong clock failed every write that it forwarded

**Found by.** The independent follow-up test.

**Symptom.** A server that was an hour ahead stayed ready, and all writes through it ran into their deadlines.

**Cause.** It created the idempotency tokens of forwarded writes from its own wall clock, and owners refused them.

**Fix.** It creates them from the cluster's time, if it has one.

**Test.** `UnconfirmedTimeTest.forwardsWritesFromAServerWithAWrongClock`.

**Cost.** Reasoned: if all clocks jump by more than `token.window`, writes that are forwarded before the new time is published fail.
