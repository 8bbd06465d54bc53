# The event thread's costs after a takeover, and thread starts

## Problem

On 80 real servers, each step of a recovery after a takeover took about 170 ms. A rack's seals started about 200 threads, 20 of them from the event thread, which waits until each has had a processor.

## Measurement

`FullSizeRecoveryTest`'s silent rack at 400 servers, with a temporary timer of thread CPU time around each event, C1 only, and JFR. Health reports and their rounds took most of the thread, half of that in sorted maps of node names. Each reconnection, each heartbeat before the clocks' quorum, and each report with earlier verdicts visited all servers.

## Changes

None changes a verdict or the order of events.

| Change | Work that it removes |
|---|---|
| Concatenations compile to `StringBuilder` | The classes that each one generates at its first use. Not measured |
| The sessions count their endpoints and clocks | About 600 passes over all sessions in a takeover |
| Statuses are rebuilt only for a new server or a restored verdict | Up to 800 passes over all servers |
| Links and load ratios are in hash maps, and ties are broken by name as before | Four searches of a sorted map for each peer of each report |
| A probe's partners are selected by rank | A sort of all DataNodes for each suspect, in every round |

## Urgent events

On 400 real servers, a fence after a takeover took 0.7 s to be seen as durable, and a finished seal 0.2 to 0.3 s to reach the thread. From the fence to the assignment's message, about eight events each waited for the whole queue. They now have their own queue, which runs before each other event.

One order depended on the single queue: `WorkIsolator` records a death before the ranges are reassigned. It now also does so when the fence is durable. An assignment can pass its standby's first heartbeat, and then waits for a retry of 100 ms. The gain is not measured on real machines.

## Not built

- **Feeding heartbeats to the thread one at a time.** Each registration would end its own batch and encode the routes again, and a flood of commits would make all heartbeats late.
- **Less work for a death.** In `RackLossTest` it takes 8 ms for 200 ranges, and its profile is flat.
- **A later first snapshot.** It is written on another thread, and shortens the next takeover.

## Undone: pools that prefer an idle thread

`5ac15200` let pools of 16 threads or more hand a task to an idle thread through a `LinkedTransferQueue`, and kept 24 threads ready for seals. Its gain was not measured. An independent check stressed that class with idle timeouts of 0.2 ms: on JDK 17.0.15 a waiting thread spun on a whole core in 12 of 38 rounds on busy processors, and in none of 12,000 with the previous pool. So we removed it. A rack's seals again start about 200 threads.

That stress also showed a race that both pools have: a task that is queued while the last idle thread expires waits until another thread is free. It has not been seen in a Froe process. A blocking queue that counts its waiters had neither fault in the stress, and is untried in the product.

## Batches and queues

All decisions run on one thread. A record is applied at once and synced with the others of its
batch. After a fence, the steps of a recovery pass the queued events: the end of its batches, the
results of their syncs, and the seal's results.

Each server holds one stream. Heartbeats go up. Down goes at most one message for each batch: the
server's changed assignments, and the routes that changed since its last message. After a change of routes, the next messages wait
0.05 ms for each server beyond 16, so a rack's deaths share a few. After a reconnect
or a takeover a server gets only the ranges and the routes that it missed, and the epochs of its other ranges.

Callers cannot fill the thread's queue. All verdict calls share one query, at most every 50 ms. Status queries enter the queue one at a time, and 1,000 can wait. A status query, a health report or a request for routes or an incarnation is skipped if its call has ended.
