# A past pause of the NameNode kept a cut-off coordinator active

**Found by.** An independent check on separate processes.

**Symptom.** The NameNode answered 600 ms late, and had paused for 10 s half a minute earlier. The active coordinator then lost its link to the NameNode, and kept the election for 134 s, in which nothing recovered. Without the pause, and with 700 ms, it yielded after 59 s.

**Cause.** `SharedStalls` excuses 40 times the servers' longest median stall. It discarded that maximum only after 15 s without any stall of 250 ms. And that factor, which is meant for the calls of a new file, also applied to a single unanswered call.

**Fix.** Only the samples of the last 15 s count, and the factor for a single call is 8.

**Test.** `SharedStallsTest`.

**Cost.** Reasoned: a coordinator that is still stalled 15 s after a long pause has ended may yield.
