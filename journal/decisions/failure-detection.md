# When to fence a server

The rules below remain as the backstop of [one view of health](one-view-of-health.md).

## Problem

Fencing is always safe, but a wrong one costs a recovery, and a wrong one of every server costs the
cluster. A crash must be acted on within milliseconds.

## Choices

- **Crash:** a broken stream starts port checks at 2 ms, doubling. One check is not enough, because a
  dying process may close its connections before its listening socket.
- **A lost lock alone fences nobody.** The design spares servers that still answer only when many locks
  expire at once. Sparing them always needs no threshold, and costs nothing: ZooKeeper pings at a third
  of the session timeout, so a truly silent server has missed two thirds of it when its lock expires,
  and the rule asks for one half.
- **A stalled log needs a witness.** "Most other servers sync" is not evidence during an HDFS outage,
  because idle servers report no stall. The coordinator appends a record of its own, and the timeout
  runs from that sync. Without this, the fence record would sit in the log buffer and take effect just
  as HDFS returned (`LivenessTest.sparesOnlyWriterDuringFileStoreOutage`).
- **Timeouts restart when a common cause ends.** Otherwise the last servers to reconnect after a
  partition are a silent minority with a long silence, and are fenced at once.
- **The coordinator discounts its own pauses.** If its timer ran late, silence counts from then.

## Cold start

Waiting for a fixed number of servers needs a setting that operators forget; assigning at once puts
every range and every log on the first server. The catalog knows the previous endpoints, so assignment
waits for that many, or for 5 s without a new registration. A takeover must not wait like this for a
server that is really dead, so the rule ends as soon as a server that still owns ranges reconnects.

## Bug: a lock that was not yet taken counted as expired

With 400 stub servers starting on an overloaded machine, two were fenced for "its lock expired" under
3 s after registering, while ZooKeeper had expired no session. They had registered before their lock
was visible, and were then starved for 2 s. The claim above, that a missing lock implies a long silence,
holds only for a lock that existed. A new server now gets the grace period until its lock is first seen.

## An elected coordinator that cannot work

Found by reading the code: a coordinator cut off from HDFS or from the servers, but not from ZooKeeper,
kept the election forever, and no server could be recovered. Halting it would have ended every
coordinator in an HDFS outage. It now yields the election and stays a candidate. The price is one
needless takeover after an HDFS outage of more than 20 s.

## Bug: waits that added up to more than 60 s

Seeds 30062711 and 30004704 healed in 63 s: the election (4 s), a catalog log that HDFS could not close
(22 s), the grace period for a silent majority (9 s), a server log that could not be closed (22 s), and
the wait for missing servers (5 s). The two shorter waits started afresh although their purpose had long
been served. The grace period now counts from when the standby saw the locks go, and the wait for
missing servers from the last fence.
