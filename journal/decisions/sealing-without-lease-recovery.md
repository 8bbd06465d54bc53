# Sealing without lease recovery

## Problem

Release 0.1.0 fenced a log with HDFS's lease recovery. That gives the replicas which take part a new generation stamp, and commits with as few as one. Each guard that kept a doubtful replica out therefore also destroyed a copy. Five reproductions ended with acknowledged writes on one disk: a rolling DataNode restart, two stalled disks, two paused DataNodes, two crashes of everything, and a power loss after a recovery.

## Options

| Option | Result |
|---|---|
| More guards in the DataNode | A prototype made two of the five rare, and ended none |
| Lease recovery that requires all three replicas | Blocks on one dead node, and can still restamp only some |
| A fence flag on each DataNode; the file stays open | Chosen. `model/replica_fence.pml` checks it in 17 to 24 million states for each case |

## Getting three replicas back

HDFS never re-replicates an open file, so its content has to reach a closed one.

| Option | Why not, or why |
|---|---|
| A live writer flushes its ranges and trims the file | One lost DataNode of eight would make three servers in eight flush up to 6 GB each, during the heal. A copy is at most 200 MB |
| Rename a copy over the open file | No reader changes, but it reuses a name (I4), and a writer would delete blocks (I9) |
| A catalog record that replaces the extent | Changes the identity of split tasks that are running, and needs other mechanisms for live logs and for the catalog's own log |
| A name that determines the content, `N.log.prefix-LENGTH` | Chosen. A link or an extent already has both parts, any process may write the copy any number of times, and one class serves all three kinds of log. A reader of an open extent pays one more NameNode call |

## What the simulation found

- **A file whose header sync ran on a short pipeline stalled a seal for good** (3 of 60 seeds of `RandomFaultLogTest`). HDFS had recorded a length before Froe's three-replica check failed the sync. The one replica then rebooted, and the sealer waited for a second that never existed. The client now refuses such a block before its first sync.
- **Abandoned standby files have the same problem, slowly.** They stay open above the current file, so a sealer must fence them, and their disks get replaced one by one. The empty prefix copy marks them as unused.
- A power loss followed by the loss of two disks now needs `datanode.trust-unverified-replicas` in the simulation too. The real DataNode always did; the old simulated HDFS knew which replica was right.
- **A corrupt unacknowledged tail blocked a seal for good** (7 of about 53,000 seeds). One disk was gone, two had rebooted, and the longer replica was corrupt in a way that only Froe's checksums see. The first fix (`8c20e97d`) let the shorter one decide, and those seeds passed. The independent review showed its price: if the shorter one is damaged too and the intact third is only late, writes are lost where the seal used to wait. The shorter one is a lone rebooted replica, so it now needs the operator's word like any other. The random simulation gives that word in exactly this case.
- **Corruption that HDFS's checksums reveal could still shorten a log** (by review; `waitsForTheIntactReplicaBesideTwoDamagedOnes` reproduces it). A rebooted DataNode scanned its replica and reported only the valid prefix, so the sealer could not tell a corrupt replica from a short one, and two of them outvoted a late third. The scan is gone: a node reports what it stores, and the sealer reads without HDFS's checksums, so that all corruption takes one path. That also saves a cold start the read of every open log on three disks. What no rule can detect is two replicas that both end early with valid checksums: they look exactly like a log whose last sync did not finish.
- **On a stock HDFS two waits ran in sequence** (seed 41001215, healed in 60.1 s): 22 s for the standby file, and only then 6 s for a missing replica of the current one. That wait now counts from the file's first requests, and ends only with a round that was sent after it.

## Sealing without a tail copy

The copy of the tail needs about ten round trips and five NameNode edits, 0.1 to 0.5 s under load, and was the largest variable part of a warm heal. A note is written after its fsync. So if all three nodes respond, the lowest note is both an upper bound of what was acknowledged and on three disks, and the log can end there with no copy. Logs avoid their writer's host and rack, so this also covers a silent host and a rack. The sealer waits up to 100 ms for the third response, inside the read lease.

The first version compared only the notes. Seed 54027626 truncated one replica below a sync that all three had noted and nobody had acknowledged. The seal kept that tail on two disks, the next term built on it, and the loss of those two lost the catalog. The model missed it because it excuses a damaged disk, and two reviews did too. All three replicas must now have the length.

## Removed

`WriterState` and the wait that let a live writer notice the rename first; the coordinator's port check of its predecessor; whole-file copies inside a seal, with their permits; the writer's lease recovery of failed files.

## The identities of a DataNode

That response would be wrong if the replica still existed elsewhere, so a node tracks its identities:

| The node | Responds | Evidence |
|---|---|---|
| Has a failed volume | That a segment's replica is unreadable. Neither a seal nor `accept-loss` counts it as lost | HDFS's check of the disk, or a `current/VERSION` that disappears |
| Has moved to this address with the disks of another | Not that a replica is lost | `froe-addresses-1` lists the disks' addresses. The disk counter's attribute `user.moved-1` keeps a move known through a rollback |
| Was rolled back | For its own former identities | `froe-former-identities-1`. It adds one only at the address, and with the path, host and device, that the disk last published (`user.address-1`, `user.fingerprint-1`), because elsewhere it may be a clone |
| Was restored from one image several times | For the identities of those restores too | `user.successor-1` links their counters, and `user.identity-1` has each one's last address |
