# One of two servers kept its ranges behind a link with a delay of 870 ms

**Found by.** The simulation, in seed 80005522 of 6,000 new ones.

**Symptom.** Its ranges did not serve for 77 s, until the repair. No write was lost.

**Cause.** At that delay connections time out, so the link counted as broken. `LinkAnalysis` attributed a broken link to an end that was already evicted. That server had recovered, but so it never passed its probation, and the budget allowed no second eviction.

**Fix.** A broken link counts first against an end that has no working link, to the coordinator or to another server. Only then does an eviction decide.

**Test.** `RandomRunTest.healsWhileOneOfTwoServersHasADelayedLink`, and `GrayFailureTest.evictsAServerThatIsTooSlowToConnectWhileAnotherIsEvicted`, whose four cases with two and three servers fail without the fix.

**Cost.** None known.
