# Pauses of healthy ranges

A failed server or DataNode should stall other ranges for under 1 s. Chaos runs showed seconds, while
`bin/froe bench log --fault` showed 58 and 339 ms. The timelines below come from the probes' operations
in `--history`, beside the daemons' logs, on 8-core VMs that each ran one whole cluster.

## Causes

| How it showed | Cause | Fix |
|---|---|---|
| The stall of a paused DataNode grew from fault to fault: 0.3, 0.6, 1.2, 2.4, 4.9 and 9.6 s. The log said "a sync has been outstanding for 9600 ms" | The slow-sync timeout doubled with each switch, and was reset only after ten *doubled* periods without one. The log benchmark injects one fault, so it never saw this | It resets when a switch helps: the new file syncs fast, and before the abandoned one. It also resets after 3 s without a slow sync |
| A write to a range that had just moved waited 1.2 to 1.4 s while a third server was paused | Probably that server was the client's source of routes, which is replaced after 1.5 s. A simulated test shows the stall | After four `WRONG_OWNER` answers, the client asks that server for routes |
| An operator's move onto a paused server stalled 4.1 s | A hung server keeps its session | The close waits for the destination's next heartbeat |
| From reading the code: a close whose last flush meets a silent DataNode stays closed for 2.5 s, and half of a merge waits 2 s for the other | The range stopped before that flush | Writes resume after 400 ms (below). A merge waits 500 ms |
| The first read from a paused DataNode took two timeouts, and one that trickles had no limit | The read moved on only after silence, once on a pooled and once on a new connection | A hedged read (below) |

With the first fix and the hedge, `--seed 2 --faults kill-datanode,pause-datanode` went from 9.64 s to
0.91 s for pauses. They were not measured apart.

## Wrong guesses

- "Half of the DataNode *kills* take over 1 s." The 18 of 40 faults were kills and pauses together. Eight kills on the old code gave 1.07 s at most, in the cluster's first seconds.
- Client backoff, head-of-line blocking and flushes that hold a range did not appear in any timeline.
- We first dismissed a warm-up of the serving code, because `-Xlog:class+load` showed nine classes during a move onto a restarted server. That server had replayed another's ranges in between. One that had not loaded over 800.

## Moves onto a restarted server

Most remaining pauses are not caused by the fault that they are counted for. Five seconds after the
*previous* fault's server has restarted, the balancer moves ranges to it, where they run in the
interpreter with an empty cache. The VMs are 50 to 95% busy, and a restarting DataNode takes the rest.
In a cluster's first seconds, pauses reach 1.3 s with no fault at all.

A server without ranges now writes, flushes and reads a private range at its start (`ServingWarmUp`).

| Single runs | Without | With |
|---|---|---|
| One such move, on a loaded 32-core machine | 0.84 s | 0.39 s |
| `--seed 21`, `kill-datanode`: median, longest, over 1 s | 2.08 s, 3.25 s, 9 of 11 | 1.03 s, 2.25 s, 6 of 11 |
| The same run, `pause-datanode` | 0.38 s, 3.05 s, 3 of 10 | 0.35 s, 0.81 s, 0 of 10 |

The balancer now also moves at most as many ranges to a server at once as it already has, so a new
server opens one, then two, then four. Seeds 21 to 23 ran for 4 minutes each with
`--faults kill-datanode,pause-datanode,kill-server`, one 8-core VM for each run, with the limit as a
setting (`af50f9e`; the next change removed the setting, since no load gains from turning it off):

| | Faults | Longest pause of each seed | Over 1 s |
|---|---|---|---|
| Without the limit | 103 | 0.84, 1.32, 0.66 s | 3 |
| With it | 100 | 0.85, 0.95, 0.63 s | 0 |

One seed makes the difference, and VMs vary, so the evidence is weak. Both rows are far better than
the series above, for a reason that we did not find. Not tried: letting the destination open a
range's files before the close.

The first version left its files behind when a DataNode failed during the warm-up. Its open log file
then stayed below three replicas, and chaos skipped the faults that destroy replicas.

## Hedged reads

| Option | Verdict |
|---|---|
| A short socket timeout, then the next replica | The first design. It discards a slow attempt's progress, and sees only silence |
| Every read on a pool, as HDFS does | 60-70% less throughput, measured earlier |
| Read on the calling thread; one timer starts a second read into a private buffer, whose success interrupts the first | Chosen. A normal read adds one entry to a concurrent set. Hedges share 32 MB, which bounds their threads and load |

A read of a local block file cannot be interrupted, so the first reads on a stalled local disk still
wait for it. Later ones go through the DataNodes.

With only one DataNode's disk capped for 20 s at 10, 20, 60 and 200 operations per second, and its
files kept out of the page cache, the longest pauses were 0.34, 0.41, 0.31 and 0.70 s. A moderately
slow disk is the worst: its syncs stay just under the timeout, so the log does not leave it.

## A handover that meets a coordinator failure

A range that was closing when the coordinator failed stayed closed for 22 s in one seed, and the checker had
been relaxed for that case.

| Option | Verdict |
|---|---|
| The old owner resumes whenever the coordinator is silent | Unsafe once the close is sent: it may be durable, and the new owner may already serve |
| Hand over directly between the servers, with a reserved epoch | It would close the window, but needs a second commit point, recovery for either server's death, and routes that bypass the coordinator. Not built |
| Only suspend writes during the last flush, and resume them after a timeout | Chosen. Reads continue, and only one catalog sync is irrevocable. The timeout doubles, so that a busy range still closes |
| Shorten the takeover | Chosen too, below |

The checker again has one limit for every range. 12,600 seeds gave no `HEALTHY_RANGE_PAUSED`.

## Three sealing fallbacks in a row

A log that HDFS cannot close is copied after its writer's directory check expires, which took 22 s.
That is long so that servers outlast a NameNode failover. The catalog does not need to: no request
waits for it, and without a NameNode nothing can flush or recover anyway. Its validity is now 2 s, so
a takeover and a recovery contain at most one long wait. The scripted case of two silent servers, a
silent coordinator and no closable log went from between 44 and 53 s to 36.6 s.

We did not let a standby count a server's wait from when it first saw the renamed directory. A
NameNode can show a rename that a crash then undoes, and the wait would be too short.

## A read that is longer than the attempt timeout

Each retry started over, so it never finished. Keeping old attempts alive beside new ones would share
a slow link among them. The timeout now doubles for each attempt of that read which exceeds it. The
retry gets a call of its own, because any timeout on the shared stream ends all its reads. With the
defaults, a read of up to 40 s completes; a longer one needs a longer `client.timeout`.

## From seconds towards half a second

The target became 0.5 s. We merged the probes' outages with the daemons' logs, `-Xlog:safepoint` and
`/proc/stat`, again with a whole cluster of 14 JVMs on one 8-core VM.

| Pause | Cause | Fix |
|---|---|---|
| 0.6 to 0.7 s | The standby file was on the paused DataNode too, so two timeouts of 300 ms passed. With four DataNodes two nodes are always shared, and with six whenever one is evicted | A sync that takes 40 ms pings its pipeline. The first switch comes at 200 ms, and the second 40 to 120 ms later |
| 1.0 s | The next file was being created: 600 ms for its header, then 150 ms for a ping | The header's sync uses the same pings, and the next placement knows their result |
| Until the repair, with four DataNodes; 1.7 s with six | A full DataNode answered pings as healthy. It was the only one of its rack, so every new file chose it | A failed write counts as a sync of one minute. Retries avoid the fewest nodes that explain all failed pipelines |
| 1.3 s | The balancer's delay ran from an older imbalance, so a range moved 60 ms after its destination had registered | The delay also runs from the destination's connection |
| 0.6 s | A move's last flush met the paused DataNode, and held writes for 400 ms | 250 ms |
| 0.1 s within others | Newly loaded classes triggered collections | `-XX:MetaspaceSize` |

| Option for the log | Verdict |
|---|---|
| A timeout of 150 or 200 ms | Not run. Every collector pause or write-back burst of that length would cost a file |
| Fail the sync in the file store | Not run. A failed file cannot be closed, so a short pause of a DataNode would cause a copy of up to 200 MB |
| Switch early only on a missed ping or a reported slow disk | Chosen. It applies only until the timeout doubles, so a log on three slow nodes still advances |

`bin/froe chaos --disk-loss-probability 0 --faults kill-server,pause-server,kill-datanode,pause-datanode,full-datanode-disk`,
one run in each row. The runs with seed 702 had no `pause-server`.

| Code | Seed, other options | Faults | Over 0.5 s | Longest pause |
|---|---|---|---|---|
| Before | 701 | 21 | 9 | 2.84 s |
| | 702, `--datanodes 4` | 8 | 6 | 78 s |
| Early switch, disk report | 701 | 27 | 4 | 1.24 s |
| | 702, `--datanodes 4` | 23 | 4 | 1.30 s |
| Also the balancer's wait and the metaspace | 701 | 29 | 2 | 0.62 s |
| | 707, `--datanodes 4` | 34 | 4 | 0.99 s |
| Also 250 ms, and classes loaded before joining | 710 | 38 | 1 | 0.53 s |
| | 711, `--datanodes 4 --rate 100` | 42 | 0 | 0.43 s |
| | 714 | 33 | 2 | 2.21 s |

The "before" build could not preload its classes, which makes its moves look worse. All rows still had the serving warm-up.

The remaining pauses are of two kinds: the first 30 s of the load, and moves onto a server that an
earlier fault had restarted. In those that we traced, the VM was at most 12% idle, with 30 to 90 runnable
threads; in the longest, a catalog commit alone took 543 ms. We expect separate machines to do better,
but did not measure them. Letting the destination open a range's files before the close is still untried.
Reads, forwarding and the directory check were the cause in no timeline.

## Syncs just under the timeout

`simulate --seed 59 --wide-rows` paused a healthy server's ranges for 41.6 s. One DataNode's disk was stalled, and the log switched to a file on another whose syncs took 279 ms, below the timeout of 300 ms. With that seed's `log.max-sync-size` of 2 KB, the backlog grew until no request met its deadline.

The health view evicted the second node only after 41 s. It probes each node with its two successors, so two faulty nodes that are three apart among six leave no fast pipeline for comparison. Segments report each replica, and such a pair is evicted within 10 s: `GrayFailureTest.evictsTwoSlowDataNodesThatAreThreeApart`.

| Option | Verdict |
|---|---|
| Vary the partners of the probes | Not built. The seed also has a takeover, and five bad rounds after it already exceed the limit of 10 s. The late eviction therefore remains |
| Leave every file whose syncs are persistently slow | Not run. It costs files in each overload of all DataNodes |
| Leave such a file only while it has a backlog | Chosen: `BacklogDetector`. With the defaults, that needs syncs of 4 MB that take over 240 ms |
