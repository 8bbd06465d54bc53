# Tests that lose two disks at any instant

## The problem

Release 0.1.0 had passed 100,800 simulation seeds and about 1,500 faults on real processes. It still
lost acknowledged writes in five ways, all through lease recovery: after a rolling restart of
DataNodes, two stalled disks, two paused DataNodes, two crashes in a row, and a power loss just after
a recovery. [Sealing without lease recovery](sealing-without-lease-recovery.md) has the fix. This
entry is about why the tests were blind.

## Why they missed it

Each of those faults takes two steps: something makes intact replicas unusable, and then a disk is
lost. The tests produced the first step often; the simulation even had a probe for it,
`hdfs.recovery-dropped-replica`. But they asked the system under test whether the second step was
allowed.

| layer | what it did | effect |
|---|---|---|
| simulation | Only killed a DataNode whose disk held the last usable replica of a file | Every deficit that the protocol had caused cancelled the fault that would have exposed it |
| simulation | Destroyed two disks only after all repairs, the final read and 8 s of rest | Re-replication took a fixed 3 s, so the deficit was always over |
| simulated HDFS | Let a restarted replica take part in a recovery beside a running one; had no generation stamps and no stalled fsync; copied onto any node | Kinder than HDFS in exactly the cases at issue |
| chaos | Waited 45 s for three replicas of every file before a disk fault, and otherwise printed "skipped" | A lasting deficit was a log line, not a violation |
| chaos | Ran one fault at a time, with no rolling restart, stalled disk or reboot | Several of the first steps never happened |

More seeds could not have helped.

## The rule now

Whether a fault is allowed depends only on the faults injected before it. Any two disks may go at any
instant. The simulation may destroy more, and then counts a replica with an old generation stamp as a
copy, because the system and not a fault made it unusable. After a fixed time without faults, any two
disks may go again. Both layers aim at the file with the fewest usable replicas.

Options not taken:

- An invariant over the simulated replicas, checked after each event. It needs to know which bytes
  the catalog still requires, which repeats the logic under test. Reading the rows needs no such model.
- `LD_PRELOAD` for stalled fsyncs. It needs a compiler, and must be in place when the DataNode starts.
  `strace --inject` attaches to the running process with one command.

The power loss in chaos is an emulation. It drops noted lengths and the bytes of open replicas beyond
them, but reverts no rename. Only the simulation has the reverted generation stamp.

## The new tests on the protocol of 0.1.0

The test code of `88ee651` and `9a93ee7`, applied to `ed580ae`, whose sealer and DataNodes are those
of the release. Damage to open replicas was off in the simulation, because its lease recovery is that
of stock HDFS, without the release's guard.

| test | result |
|---|---|
| Seeds 1 to 220, with durable generation stamps | 5 fail: 32, 33, 72, 187, 211. In each, the catalog or a log cannot be sealed in time |
| The same, with stamps that a power loss reverts for 5 s | 28 fail: also 4, 5, 14, 19, 50 and 18 more |
| `DiskLossTest` | 6 of 26 cases fail, at least one for each of the five faults |
| chaos, `restart-datanodes-in-turn` | fails at the first fault: 4 blocks too few for the NameNode to leave safe mode |
| chaos, `stall-disks` | fails at the second fault: 2 blocks too few |
| chaos, `pause-two-datanodes` | fails at the fourth fault, the first with a pause above 10 s (24 s): 1 block too few |
| chaos, `kill-all-processes-in-sync` | not run |

The chaos runs used `--seed 1 --servers 3 --datanodes 4 --disk-loss-probability 1`. Five seeds in 220
is a weak signal, which is why the scripted `DiskLossTest` exists as well.

## What they found in the new protocol

**A trusted replica outvoted an intact one, and writes were lost** (1 of the first 1,000 seeds). A
DataNode with `datanode.trust-unverified-replicas` reported its readable length as the noted one. The
operator sets that for the sake of one file, but it applies to all files of the node. For another
file, that node's damaged replica ended after the header, and so the sealer took the file for unused
while an intact peer was responding. The report now says "trusted" and invents no length; the sealer
waits for the other replicas and takes the longest.

**The 6 s wait for a third replica was paid for each open file** (3 of 1,000 seeds; on stock
DataNodes, 7 of about 25). The files of a log and the logs of the catalog are sealed in sequence, so
one restart with a lost disk took up to nine waits. A takeover that was not done after 16 s also
started again. Files that lack a replica in close succession now share one wait.

**A corrupt header in the longest replica kept a log unsealed** (1 of 300 later seeds). One disk was
destroyed, and after a power loss the intact replica lacked an unacknowledged tail. Only the corrupt
replica was therefore known to be complete, and the sealer read no other. It now combines the replicas
as a last resort. If the corruption lies in a tail that only one replica has, and HDFS's checksum does
not reveal it, the log still stays unsealed.

**A server refused a client's batch of valid writes for good** (6 of 2,000 seeds). With little memory,
the batch that had built up during an outage exceeded the limit on parsed bytes, and the error was
`INVALID_ARGUMENT`.

**A fault of the test** (1 of 2,000). The first version of this change dropped the 8 s between two
tolerated faults unless a disk was damaged. One of two servers was then fenced 0.9 s after its repair,
just as the other one failed, and no server was left. The interval is back.

**A fault of chaos.** A DataNode that is killed while `strace` delays its fsync cannot exit, and the
run ended with a timeout. The tracer is now killed with it.

**A safeguard had lost its test.** Removing the rejection of a fenced server's commits no longer
failed any of the cluster tests that its patch listed. The patch now lists `CommitDecisionTest`.

## Chaos on the new protocol

Both runs had three servers and `--rate 50`, on one machine that was overloaded by other work.

| run | faults | of these, two disks lost after a stop of everything | acknowledged writes | violations | longest heal |
|---|---|---|---|---|---|
| Seed 1, four DataNodes: the kinds above, `cut-power` and `kill-server` | 17 | 11 | 60,065 | 0 | 22.9 s |
| Seed 2, five DataNodes: the disk faults, `cut-power`, `pause-two-datanodes` and `kill-all-processes-in-sync` | 15 | 4 | 41,530 | 0 | 17.9 s |
