# A delay of 250 ms counts as a leader's silence

**Found by.** An independent check, after the run on 400 servers had replaced its NameNode twice without a fault.

**Symptom.** The packets of the active NameNode's or coordinator's host arrive 250 ms late for 2 s, and none is lost. The standby takes over because "its host is silent". Slowness should count only after 10 s.

**Cause.** `PortMonitor` used its interval of 200 ms as each probe's timeout, so five rounds of late responses were a second of silence. ZooKeeper's followers and the HDFS clients use the same monitor.

**Fix.** A round still starts every 200 ms, but its probes wait for the whole silence timeout, and any answer ends the silence. A host that answers nothing is found after the same five rounds. A late host's port stays open, so `LeaderMonitor` counts its response times as slowness.

**Test.** `LeaderDelayTest`: delays of 250 and 900 ms keep the leader, and one of 1,100 ms replaces it.

**Cost.** Up to 15 open probes instead of 3 while a host is silent. A leader with a lasting delay of 0.2 to 1 s is replaced after 10 s instead of 1 s.
