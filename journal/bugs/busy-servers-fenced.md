# Busy servers were fenced as faulty

**Found by.** The runs on 400 and on 80 servers.

**Symptom.** Servers were fenced for pings of 100 to 400 ms: three under steady load, and 27 of 385 after a power loss. Others went for "packet loss" of 4 to 12%, and three as hung in the middle of their replays. Each fence added a recovery to the load.

**Cause.** The limits followed the load of the median host, and a server's own load only if it exceeded its peers'. The hosts in question were saturated: 2 to 8% idle, with 50 to 70% taken by the hypervisor, which the JDK counts as idle. A connection attempt that took over 160 ms counted as lost.

**Fix.** Servers report their processors' saturation, their own share and their timer's lateness. `BusyNodes` excuses delays up to 500 ms on a host that Froe's own work fills. Witnesses tell late connection attempts from lost ones, and report the fastest, which times the network alone. A server that a replay saturates is not judged hung while it holds its lock, for up to 10 s. [The decision](../decisions/slow-cluster.md) has the options.

**Test.** `BusyNodesTest`, and `FalseAlarmTest.blamesNoPacketLossOnAHostThatAnswersLate`. On real processes, one of four loaded workers had a single core, of which a real-time task took about 70% in bursts. Before, its DataNode was evicted after 16 s and its server after 40; now neither was a suspect in those 40 s (one run each).

**Cost.** Reasoned: a busy node with a real fault of under 500 ms that is not in its network stays for up to a minute, or until its replayed edits are flushed. A server that hangs in a saturating replay is fenced after 4 s instead of 2.7. New fields, sent after finalization: `HealthReport.processors`, `PeerEvidence.min_connect_micros` and `late_connect_count`.

**Remaining fences.** In [the last run on 400 servers](../measurements/last-run-on-400-servers.md#after-the-fixes), five saturated servers were fenced as hung or silent. That follows [the health rules](../../docs/health.md#what-causes-no-eviction), so it has no expected-to-fail test. They spare a host that is silent for under 0.8 s, a process that pauses for under 2.6 s, and delays that Froe's own work causes. A host whose hypervisor withholds its processors for longer gives the witnesses the same evidence as a dead one, and its clients wait as long. Sparing it would delay every recovery from a lost host. A wrong fence costs one recovery and no data, and a longer `lock.session-timeout` raises those timeouts. This rests on the verdicts' causes; the pauses of those five hosts were not measured.
