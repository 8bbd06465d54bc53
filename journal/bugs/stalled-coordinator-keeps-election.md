# A coordinator that could create no file kept the election

**Found by.** The independent test of the core.

**Symptom.** The active coordinator's host could open no new connection. A killed server's ranges stayed closed while that lasted, beside a healthy standby.

**Cause.** A coordinator judged itself by its log and by the heartbeats, which use established connections. Seals and the mirror need new ones.

**Fix.** A standby that sees the mirror stay behind writes a marker file into it. A coordinator whose mirror is stalled yields if it finds that marker. Yielding for the stall alone was rejected: under a quota or full disks, the successor would fence a working log, and could create none.

**Test.** `SlowTakeoverTest.yieldsUnderAMirrorStallOnlyIfAStandbyCanWrite`. The original case now heals in 24 to 27 s.

**Cost.** Reasoned: each standby lists the mirror every 5 s.
