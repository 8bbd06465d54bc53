# A deterministic simulation of blocking code

## Problem

Recovery bugs need a particular interleaving of three or four processes, and a failure that cannot be
replayed cannot be diagnosed. The product reads and writes HDFS through a blocking client, and Java
17 has no coroutines.

## Options

| option | why not, or its cost |
|---|---|
| Callbacks only, on one thread | Every flush, compaction and seal would be a chain of futures, only to suit the tests. Not built |
| Blocking calls that return at once | No other process could act between two file operations, where most known failures occur. Not built |
| One thread for each blocked task, and only one runs (chosen) | A handover costs a futex wake-up: 64,000 of them took 3.9 s on a 32-core virtual machine, 60 µs each |

Handovers are avoided where possible. A task that blocks runs the following timer and network
callbacks on its own thread, and continues without a handover if its own wake-up is next. A file
operation is one block, not a request and a response.

A seed is about 28,000 events and 21 virtual seconds (mean of 1,000 seeds). The first 100 seeds took
72 CPU seconds on one core, including JIT compilation, on a machine under other load. The profile is
flat. The same 100 seeds gave the same event count in two JVMs, one of them pinned to a core.

## Does it find anything?

The first 600 seeds found nothing, which proved little. So safeguards were removed one at a time, and
the faults were changed where a removal went unnoticed. Figures are for the random runs alone, from
seed 1:

| removed | first failing seeds |
|---|---|
| the read lease | 1, 9, 12 |
| lease recovery | 1, 3, 4 |
| the token check | 2, 3, 4 |
| rejection of a fenced server's commits | 16, alone in 150 |
| the tail copy | 116, alone in 150 |
| the coordinator's wait for the read lease | no stale read in 150; 139 after the change below |
| the expiry of the directory check | none in 200 |
| the file watermark; the version check on coordinator messages | none in 150 |

A server that was cut off lost its lease long before its lock expired, so the wait never mattered. The
runs now fence such a server at the moment they cut it off. Even so, a later run of 300 seeds missed the
removal of that wait, and it took a 5 s lease to show it in 2 of 120. The last three safeguards need a
message or a sync that the random faults rarely produce. All four have scripted tests; the one for the
wait was written only after `.ci/remove-safeguards` had found that no test failed without it.

The probe counts showed other gaps in the first 3,000 seeds: 3 had a torn log tail, 2 merged ranges,
and 1 fenced an unresponsive server. The file model delivered nearly every unsynced batch whole,
because it drew the cut over the whole file instead of the unsynced part. Faults were also never
injected during a file operation, only between two.

## Wrong guesses in the harness

Each of these reported a violation that was none. No limit was changed.

- A wait for "all ranges serve" returned while two fenced servers had halted and not been restarted.
  The next fault then took the last server (seed 28).
- A probe that started before the client had routes took the new owner for the only one, so a
  recovering range counted as healthy (seed 2229).
- With a drawn log limit of 6 KB, a coordinator outage of 26 s throttled healthy ranges. The shipped
  limit covers a minute, so runs that check P4 keep that margin (seed 1069).
- New files in the model ignored that a DataNode was silent for 7 s. `HdfsFileStore` avoids such a
  node after 150 ms, and chaos runs measured a pause of 0.3 s. A first correction kept a 20% chance
  of choosing it, which was invented: the real client pings each node first.
- The lock model delivered notifications through the receiver's timers. With clock drift that changed
  their order, which left a server or a coordinator with a stale view forever (6 of 17,000 seeds).
- Two runs lost every reachable replica of a block, which P4 excludes: one of a block that had never
  been synced, and one of a file that HDFS could not close and so never re-replicated.

One check was relaxed. A range that its server had closed for a split 1 ms before the coordinator
crashed stayed closed until the takeover, 22 s later. The server cannot reopen it, because the close
may be durable. The outage of such a range is now held to the heal limit, and only if the fault hit a
coordinator, the range got a new epoch, and its first owner was not declared dead.

A review of that change noted that it also exempts a range which stalls for another reason and happens
to be moved in the same outage. The relaxation has [since been removed](healthy-range-pauses.md#a-handover-that-meets-a-coordinator-failure).

## The first 100,000 seeds

100,130 seeds gave no wrong data, and 22 liveness failures:

| seeds | cause | fix |
|---|---|---|
| 13 | An elected coordinator yielded during a takeover that was working, and its successor waited out the sealing fallback again. A first fix had only added a margin, but each older catalog log adds a second | A takeover that still reaches the file store gets three times as long |
| 2 | Two sealing fallbacks, the grace period and the startup wait added up to over 60 s | The last two count from the loss of the lock and from the fence |
| 4 | Harness: a server halted between two faults and was not restarted, so the second fault took the last one | All nodes run before each fault that P4 covers |
| 1 | Harness: a task that was paused inside a lock was unwound after one that needed the lock | It is unwound first |
| 1 | Model: a lease recovery that never completed still dropped a replica, which HDFS does only on completion | It drops none |
| 1 | Harness: the final loss of two disks took both replicas of a file that never had three, and so held no acknowledged write | Such a file is spared |

The rarest probes were `split.unknown-log-expired` (1 seed), `flush.rejected` (5),
`coordinator.server-is-ahead` (61), `range.early-writes-appended-again` (93),
`wal.seal-lost-unsynced-tail` (145) and `wal.seal-torn-tail` (260).

In the next 100,000 seeds, two runs again had no service for over 60 s. A takeover creates its new log
while it seals the old one, and noticed one failed `mkdir` only after the 22 s fallback. It then
started over, and waited again. The `mkdir` is now retried. The class of failure remained: three
sealing fallbacks in a row exceed 60 s, so a takeover that fails late for another reason, with
unclosable catalog and server logs, could still miss P4. It is
[now bounded](healthy-range-pauses.md#three-sealing-fallbacks-in-a-row).

Seed numbers refer to the commits of that time.

## Two false pauses of healthy ranges

Both were found at 37a09ea, and both were errors of the harness.

- Seed 43102557: the simulated reader paid the hedge delay on every read from a paused DataNode. With
  64-byte blocks and no cache, a row then took longer than the client's attempt timeout of 1 s, and no
  attempt finished. The real reader avoids a node after one timeout, and the model now does so for each
  open file. A read that needed longer than `client.attempt-timeout` still failed, until its timeout was made to double.
- Seed 45500792: the range was the crashed server's, and was reassigned between two rounds of its probe.
  The probe saw only the new owner, and took the range for a healthy one. It now counts the owners
  from the end of its previous round.
