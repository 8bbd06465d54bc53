# The lock service on ZooKeeper

## Problem

Locks and the election must come back after an expired session, an outage and a wiped ensemble. A
pause of 1.5 s must cost no lock at a 4 s session timeout. A crashed coordinator should not add a
session timeout to the heal time.

## Options

| Option | Finding |
|---|---|
| Curator's `PersistentNode`, `CuratorCache` and `LeaderLatch` | Considered, not built. Three recipes would each need checking against a wipe, and `LeaderLatch` gives up leadership when the connection is lost, so a ZooKeeper outage would depose a healthy coordinator |
| One loop that compares ZooKeeper with the desired state, after each watch event and 16 times in each session timeout | Chosen. It assumes that no node exists, so the three faults need no code. Curator supplies only the connection and the new session |

## Details

- The periodic run is also the session's keep-alive. ZooKeeper's client pings after a third of the
  timeout and disconnects itself after two thirds, so by its source a 1.5 s pause can use up
  1.33 + 1.5 s of 2.67 s. With the loop, six pauses of 1.5 s caused no disconnection and no recovery.
- Leadership ends only when another candidate holds the node. Safety comes from the catalog's
  rename, so a leader without ZooKeeper may continue. After an outage, standbys wait one session
  timeout before they claim an absent node.
- A standby replaces a leader whose port refuses connections, but only if that port accepted one
  before. Otherwise a firewall that rejects would make two coordinators depose each other in turn.
- A lock of an earlier session is replaced in one transaction, so that no watcher sees it released.

## Cost

A server sent 12 reads a second, and 400 of them 4,500. It now checks only its own lock in each run,
and reads the elected coordinator after an event and once in each session timeout: 1,830 requests a
second were measured for 401 servers.
