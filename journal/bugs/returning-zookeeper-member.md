# The verdict was `healthy` while a ZooKeeper member was outside the quorum

**Found by.** The second independent test of operations.

**Symptom.** A member with a later epoch than its wiped peers served no client, and nothing reported it.

**Cause.** The probe accepted any answer to `srvr`, also "not currently serving requests".

**Fix.** A member counts as down unless its answer has a mode. The remedy names an empty directory.

**Test.** `MemberProbeTest`.

**Cost.** Without a quorum, `zookeeper_down` names the running members too.
