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
