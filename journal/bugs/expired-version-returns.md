# After a long outage, a time-range delete brought an expired version back

**Found by.** A reading of the design; the independent follow-up test showed it on real processes.

**Symptom.** Under the intersection of one version and two hours, after an outage of three hours, a delete of the only visible version made an older one visible.

**Cause.** A delete records the time by which expiry is final. That time was limited to an hour past the retention time, while reads used the clocks.

**Fix.** Under such a rule the delete records the time that reads use, and gets `UNAVAILABLE` while that is [over a minute](wrong-clocks-on-most-servers.md) past the retention time. No recorded time is right then: after an outage only the clocks' is, and after a jump only the retention time. Under every other rule a delete uncovers nothing, so it records the retention time.

**Test.** `UnconfirmedTimeTest.uncoversNoExpiredVersionWhileTheRetentionTimeLags`. The original script expects the delete to succeed, so the rerun used a copy that runs `admin accept-time` after the refusal.

**Cost.** Reasoned: after an outage of over a minute, these deletes need `admin accept-time --confirm`.
