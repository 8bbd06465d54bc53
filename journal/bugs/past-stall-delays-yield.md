# A past pause of the NameNode kept a cut-off coordinator active

**Found by.** An independent check on separate processes.

**Symptom.** The NameNode answered 350 ms late, and had paused for 10 s half a minute earlier. The active coordinator then lost its link to the NameNode, and kept the election for over 100 s, in which nothing recovered.

**Cause.** `SharedStalls` excuses 40 times the servers' longest median stall. It discarded that maximum only after 15 s without any stall of 250 ms.

**Fix.** Only the samples of the last 15 s count.

**Test.** `SharedStallsTest`.

**Cost.** Reasoned: a coordinator that is still stalled 15 s after a long pause has ended may yield.
