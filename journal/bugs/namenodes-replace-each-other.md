# One broken link made the NameNodes replace each other without end

**Found by.** The third independent test of the core. [The standby's probe](epoch-monitor-ends-at-activation.md) had introduced it.

**Symptom.** While packets between the two NameNode hosts were dropped, each restarted standby replaced the healthy active one, about every 50 s.

**Cause.** After 35 s, the probe took every timeout for a hang, also that of a connection which was never accepted.

**Fix.** A timeout of the connection counts only against a peer that has answered as the active one. A hung process still has its connections accepted by the kernel.

**Test.** `ActivePeerProbeTest`.

**Cost.** None.
