# A standby's short log stall makes a recovery cold

**Found by.** The run on 400 servers, in which 16 of a rack's 20 logs were split whole.

**Symptom.** An owner crashes while its ready standby has not synced its own log for over 2 s. The whole log is split, although the standby stays live and keeps its state.

**Cause.** `ServerPool.indexStandbys` indexed only candidates for assignment, which excluded such a server. `ReplayPreparer` then demanded the log from its start. A late heartbeat had the same effect.

**Fix.** The prediction keeps such a standby, and its ranges wait for it for 2 to 5 s, by the size of the log. Other ranges do not wait. A scratch disk that has stalled for 5 s still excludes a standby, because its state is on that disk.

The same list of waiting ranges serves a new coordinator, which assigned nothing until the slowest server had reconnected, or 2.5 s had passed.

**What failed.** A least wait of 1 s was too short: after a stall, a writer's next attempt comes up to 1 s later, and its next heartbeat 0.5 s after that.

**Tests.** `StalledStandbyTest`.

**Cost.** If the standby neither recovers nor is fenced, its ranges heal up to 5 s later.
