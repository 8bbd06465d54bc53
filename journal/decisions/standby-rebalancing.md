# Rebalancing standbys

## Problem

A range kept its standby for its whole epoch. A restarted server or rack therefore held no standby state, and its substitutes would take a double share after the next fault. A new last server of a rack was in no group at all, because no owner in another rack has its index.

## Options

| option | why not |
|---|---|
| Switch the standby, then flush, as after a failure | One uncovered range makes the survivors read the whole log. A crash during the minutes of rebalancing would be cold |
| Copy the runs to the new standby | A second transfer protocol, to save one flush for each range |
| Always converge to the preferred group | A death shifts the indexes in its rack. By arithmetic, about half of 400 groups would change, and 4,000 ranges would flush, twice |
| Rendezvous hashing | Stable, but uneven: 20 owners of a lost rack would choose one server four or five times, and others never |

## Decision

A moving range feeds both standbys until its flush has reached the new one's start. No rule of coverage changes: each stream has its own base, and the coordinator already chose among several reports. So the model is unchanged. A standby now reports a dropped range at once, because a stale report would send the range to a server that replays it cold.

A preferred candidate displaces a member only within five minutes of its appearance. Admission at the instant of appearance is not enough: a rack starts server by server, and the order is final only after the last. Indexes are scaled to the size of each rack.

In `StandbyCandidatesTest`, with 400 servers, a death changes 19 groups and the return restores all of them exactly. So does the return of a whole rack, and a 21st server enters 18 groups. At one move in 5 s, an owner then needs about a minute for its ten ranges. `StandbyRebalanceTest` runs the moves in simulation. They were not timed on separate machines.

## The rules

### Rebalancing

A server that starts, or is no longer excluded, enters the groups of the owners that prefer it, and
displaces their least preferred member. Otherwise members stay: among 400 servers, one server's death
and its return each change 19 groups.

An owner moves at most one range every 5 s, from a displaced member or from the one with the most
ranges, and only while all its standbys are ready. It sends the range's edits to both standbys, flushes
the range at the limited rate, and then drops the old one. So a crash during a move is still warm.
