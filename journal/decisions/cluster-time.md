# Cluster time

## Problem

Max-age rules turn a wrong clock into lost data. [The independent check](../measurements/independent-check.md) found three such losses, and the coordinator has since published the time of a majority of servers. Reading that code again showed five cases that it left:

1. With no confirmed time, a server stamped cells by its own clock. Far behind, it acknowledged cells that expired at once.
2. With no confirmed time, a time-range delete recorded time 0. Under an intersection rule, a version that had expired came back when the newer one was deleted.
3. The published time was the latest that a majority had *reached*. With two of three servers running, one slow clock therefore set it. That is right for discarding, and wrong for stamping.
4. Reads used the owner's unchecked clock. An increment on a server whose clock had jumped ahead would have started again from 0.
5. The change of a max-age rule used the median of the running servers, even if there was only one.

## Options

| option | verdict |
|---|---|
| Keep the last confirmed time in the catalog, as a lower bound | An outage can be longer than a max-age, so case 1 remains |
| Let the coordinator's clock vote | It often shares a machine, and its wrong clock, with a server |
| Refuse everything that needs a time, for all tables | Increments need a timestamp, so a two-server cluster that restarts with one server would refuse them for 10 minutes, with nothing at risk |
| Without a confirmed time, read with time 0 | Shows expired cells to conditional writes even when all clocks are right |
| **Refuse it for tables with a max-age rule** | Chosen. It costs time in a rare state, and never an answer. Writes with their own timestamps continue |

A majority must now also agree within `clock.max-offset`. `WrongClockTest` has the cases.

The independent check then lost 893 cells on real machines, because the number of servers was only in the coordinator's memory. Once the one running server had recovered the others' logs, a new coordinator counted one server and confirmed its wrong clock. The number is now a catalog record. Counting retired servers instead would have needed no record, but a cluster whose machines had been replaced could never have reached a majority.

It also found that a jump of the coordinator's own clock drained healthy servers for 0.6 s: offsets from before the jump were compared with offsets from after it. All offsets are now taken against the monotonic clock.

The first version confirmed the time only at the coordinator's next 200 ms tick, so the first write to a new cluster was refused and an existing test failed. The coordinator now checks at each heartbeat until it has a time.

## Tokens under a wrong clock

A server that had booted 3 h ahead got a range 0.55 s before the coordinator noticed its clock, and refused a caller's valid token for good. The refusal had been retryable only after a *jump* of the clock. It is now retryable whenever the server's clock is over 10 s from the cluster's time, or there is no such time, which also removed the separate detection of jumps. `ClockJumpTest` has both cases.
