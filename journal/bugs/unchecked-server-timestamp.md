# After a restart, an unchecked clock assigned timestamps

**Found by.** A reading of the design; the independent follow-up test showed it on real processes.

**Symptom.** The first server to start was a day ahead. Its timestamp hid a later acknowledged write.

**Cause.** Only tables with a max-age rule waited for the cluster's time, although timestamps order the versions of every table.

**Fix.** Without a confirmed time, no write takes a server timestamp: neither a timestamp of -1, also in a conditional write, nor an increment or append.

**Test.** `UnconfirmedTimeTest.assignsNoTimestampWithoutAClusterTime`. The original script expects the write to succeed on one server of three, so the rerun used a copy that starts the others after the refusal.

**Cost.** Reasoned: after a restart of the whole cluster, these writes wait for most servers, or for `clock.absence-timeout`. The verdict reports it.
