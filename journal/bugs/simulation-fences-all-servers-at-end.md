# A simulated run can end without any server

**Found by** seed 410000146 on a7e48247, which fails in the same way on b9cb9ce3.

**Symptom.** `HEAL_TIME`: no range served for 152 s, in a cluster of two servers. No write was lost.

**Cause.** The fault is the test's. Two of its `admin fence` calls were in flight when it repaired its faults, one sent in that instant. The cluster still served, so the run ended its supervisor. Both servers were fenced 12 ms later, and nothing restarted them until the run's next phase. P4 needs a table server.

**Not changed.** A supervisor during the final read would hide a server that halts by itself. The run should instead await its own calls before it checks that the cluster is stable.
