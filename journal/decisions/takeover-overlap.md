# A takeover that overlaps its waits

## Problem

A rack is cut off with the active coordinator, the active NameNode and a ZooKeeper server. The goal is a heal in 4 s. Seconds after the fault:

| | 400 servers, `9002e5b1` | 80 servers, `0a955337` |
|---|---|---|
| NameNode active | 2.9 | 1.87 |
| Coordinator elected | 2.7 | 2.24 |
| Its takeover begins | 5.1 | 2.3 |
| Coordinator active | 9.1 | 3.61 |
| Lost servers fenced | before 11.5 | 4.03 to 4.43 |

The 2.4 s after the election were not ZooKeeper's: the election's log line already needs a session, and the takeover's clock started only when the standby's follow had left their common thread. On one machine, the follow waited through the NameNode's whole transition, and the takeover began 6.0 s after the election. On 80 servers, ZooKeeper's client did cost 1.0 s after the silence was found, of which 0.37 s came after the NameNode's transition.

## Changes

| Change | Gain by itself |
|---|---|
| The cluster ID, the restore ID, the root and the version markers are read at once. The new log's directory is staged beside the rename, and the log is created beside the seal. The listings that prove a truncation run beside it too, and all extents are read at once | Simulated: 27 round trips became 17, of which the seal had 9. With the shorter seal, at most 10 |
| A follow has its own thread. The takeover detaches the catalog under a lock that no read holds | The whole wait: a follow that is blocked for 20 s delays nothing |
| The only standby leads as soon as the leader's host is silent | 0.9 s earlier in one run on one machine, where the NameNode was slower still. With ZooKeeper down for 15 s, the simulated rack heals in under 3 s |
| A standby connects to all servers and log services every 5 s, and the servers connect to it | Not measured: one machine has no 400 handshakes |
| The announcement [follows the activation](../bugs/announcement-precedes-activation.md), off the event thread | Not measured |
| A server's first report to a new term has its evidence and the earlier verdicts. It was empty, because the reports before it had failed | Up to one round trip through the event thread, when that is busiest |

On separate processes with NameNode responses of 400 ms, the takeover fell from 58 round trips to 14, with the shorter seal and file creation: the root is listed after 1, renamed after 2, the catalog loaded after 7, the new log created after 12, and its first record synced after 14.

`bench rack --servers 6 --fault cut_off --with-control`, one run at 300 writes/s, healed in 10.7 s. Its 21 processes saturated four cores, so it shows the order of the steps and no more.

## Leading without ZooKeeper

The file store admits one coordinator for each term, so model B has no election and needed no change for this. It gained `EARLY_LOG_FILE`, for the log that is created before the listing.

- **No cycle.** The evidence is that of `FailoverPolicy`, which needs a leader whose port was once open. A replaced leader that returns as a standby has never seen that across a lasting partition. A fenced coordinator retries only with a ZooKeeper session.
- **One standby only.** Two would fence each other, and ZooKeeper might then elect the loser. Each candidate has an ephemeral node, and a standby leads early only if it saw no third one within the last session timeout. One of an earlier release has no node, and can cost one more takeover.
- **If the leader returns** before ZooKeeper does, the leader [leaves the election to the standby](../bugs/bypass-causes-takeover-cycle.md), which stays active.
- **Only for silence.** After an exit, ZooKeeper's servers and clients get resets, and are fast.

## Not built

| Option | Why not |
|---|---|
| Fencing the lost servers in the term's first record, or sealing beside the takeover | A seal must follow a durable record (I2), and the verdict needs the heartbeats of most servers, which prove that the successor is not the isolated one. A standby would have to accept sessions. It would save one round trip to the servers and one catalog sync |
| A log that the standby creates beforehand | It would save about 5 of the 14 round trips. A writer is bound to its directory's path, and release 97f906be would seal a directory that is waiting for its term |
| A rehearsal of a term, to warm its code | Starting a term took 28 ms in a cold process on an idle machine |

## What remains

- The NameNode's transition, 0.7 to 1.0 s on 80 servers, is the longest step. Nothing of the takeover can precede it.
- A new log file is about 8 successive calls.
