# A slow server was never evicted while another served a long probation

**Found by.** The simulation, in seed 57050215.

**Symptom.** Its ranges did not serve for 80 s.

**Cause.** The first eviction used the whole budget, although that server had long recovered.

**Fix.** If a persistently faulty server cannot be evicted, an evicted one that has passed ten rounds is readmitted. A larger budget would not have helped, because evictions also have to leave a working majority.

**Test.** `GrayFailureTest.evictsASlowServerWhileARecoveredOneServesALongProbation`.

**Cost.** A flapping server can return early while another is faulty.
