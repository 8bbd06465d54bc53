# The coordinator's work in a rack's loss

## Problem

On 80 servers, the 20 seals of a rack started 3 to 25 ms apart, and each assignment took the event thread 4 to 39 ms. At 400 simulated servers, the rack cost 12,160 messages and 4,658 task claims for 490 tasks.

## The path

From the suspicion to a standby's assignment: a catalog sync for the fence, the seal beside the read lease, a catalog sync for the death and the assignment, a sync of [the mirror's log](mirror-log.md), and one message. That is one sync more than the limit, and no NameNode call outside the seal.

## Measurement

`RackLossTest` at 400 servers and 80,000 ranges, with crashes 4 ms apart, stubs that report 19 standbys for each server, and a timer of thread CPU time around each event. The last three were temporary changes. Each figure is one run in a new JVM, on three cores of a busy machine. `ControlPlaneScaleIT` did not get through its start on those cores.

| Event thread, ms | First attempt | Now | The same JVM's second rack |
|---|---|---|---|
| Hints for the standbys, twice for each log | 127 | 78 | 46 |
| Deaths and assignments | 172 | 165 | 90 |
| Building the messages | 165 | 78 | 50 |
| Heartbeats, mostly after the heal | 58 | 68 | 50 |
| All events | 665 | 544 | 315 |

## Changes

| Change | Gain |
|---|---|
| Messages pause for 0.05 ms for each server after a change of routes | 12,160 messages became 1,520, when all crash at once. A later death waits up to 19 ms at 400 servers |
| A retired log ends only its own workers' claims | 4,658 claims became about 900 |
| The watches of a finished split wait for no round | Up to 73 ms with 380 owners, by arithmetic |
| An index of the standbys by owner, which heartbeats maintain | The first row above. A recovery had visited 7,600 reports three times |
| A cold start waits 1 s instead of 5 s for the next server, once 95% are back | 4 s or more whenever a host stays down. Later servers get their ranges from the balancer |
| A retry assigns the logs of about 20,000 ranges in one event | A bound for cold starts |

`RecoveryLimits` adds nothing to a cold start in which most servers return: it allows each server two shares, and 4,000 opening ranges.

## What failed

- **Pacing only the messages with nothing but routes,** so that no assignment would wait. The owners then had many base indexes, and the routes were encoded for each: over a third of the event thread's samples. That is the first attempt above.
- **`-XX:CompileThresholdScaling=0.05`:** 602 ms against 616.

## What stands in the way

About 8 ms of the event thread for each death, mostly lookups and protobuf builders in code that runs for the first time. The last column suggests that a warm-up with a whole term could save 40%. It is not built.

On 80 real servers, just after a takeover, a fence took 180 to 230 ms to become durable, and a finished seal 120 ms to reach the event thread, which needs no sync. So that thread had a backlog, of the servers' first reports. The end of a batch, its sync and a seal each passed through the same queue. They [now pass the heartbeats](event-thread-costs.md).
