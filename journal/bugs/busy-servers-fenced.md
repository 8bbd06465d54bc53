# Busy servers were fenced as faulty

**Found by.** The runs on 400 and on 80 servers.

**Symptom.** Servers were fenced for pings of 100 to 400 ms: three under steady load, and 27 of 385 after a power loss. Others went for "packet loss" of 4 to 12%, and three as hung in the middle of their replays. Each fence added a recovery to the load.

**Cause.** The limits followed the load of the median host, and a server's own load only if it exceeded its peers'. The hosts in question were saturated: 2 to 8% idle, with 50 to 70% taken by the hypervisor, which the JDK counts as idle. A connection attempt that took over 160 ms counted as lost.

**Fix.** Servers report their processors' saturation, their own share and their timer's lateness. `BusyNodes` excuses delays up to 500 ms on a host that Froe's own work fills. Witnesses tell late connection attempts from lost ones, and report the fastest, which times the network alone. A server that a replay saturates is not judged hung while it holds its lock, for up to 10 s. [The decision](../decisions/slow-cluster.md) has the options.

**Test.** `BusyNodesTest`, and `FalseAlarmTest.blamesNoPacketLossOnAHostThatAnswersLate`. On real processes, one of four loaded workers had a single core, of which a real-time task took about 70% in bursts. Before, its DataNode was evicted after 16 s and its server after 40; now neither was a suspect in those 40 s (one run each).

**Cost.** Reasoned: a busy node with a real fault of under 500 ms that is not in its network stays for up to a minute, or until its replayed edits are flushed. A server that hangs in a saturating replay is fenced after 4 s instead of 2.7. New fields, sent after finalization: `HealthReport.processors`, `PeerEvidence.min_connect_micros` and `late_connect_count`.
