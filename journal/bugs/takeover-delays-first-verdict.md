# A new coordinator's first verdict took 1.6 s on 400 servers

**Found by.** [The runs on 400 servers](../measurements/rack-heal-on-400-servers.md).

**Symptom.** The first verdict on a silent rack came 1.6 s after the activation. After a kill during a recovery, the successor reassigned after 2.2 s.

**Cause.** 29 samples of the event thread in one such takeover show, in seconds after the activation:

| Until | Work |
|---|---|
| 0.3 | Two copies of the catalog, for the snapshot and for the mirror |
| 0.6 | The start of the port checks of all servers |
| 1.05 | Registrations and health reports. The verdicts were then made |
| 1.6 | The first round of health evidence, in cold code. The verdicts were executed after it |

The servers' first messages left after 2.1 s. A server sent a heartbeat, which names its standbys, only then or by its timer, and ranges without a known standby wait for the last server's first heartbeat.

**Fix.** The first round lasts up to 3 s while ranges lack a connected owner. The snapshot and the mirror share one copy. A server that reconnects sends a heartbeat with its registration, without repeating its ranges' reports. The port checks are unchanged: they find the servers that crashed with the predecessor. Whether the heartbeats caused the 2.2 s is not proven.

A simulation found one more wait. If no survivor owned a range, the successor assumed a cold start, and waited 5 s for the dead server. A standby's report now ends that assumption: 0.84 s after the activation instead of 5.05.

**Test.** `StandbyTakeoverTest` for the last wait. No test fails without the other three changes, and their gain is not measured: the simulation does not charge for cold code.

**Cost.** Reasoned: after such a takeover, a slow server is found up to 2 s later.
