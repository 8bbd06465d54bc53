# Checking histories

## Problem

A register check misses most of what recovery can break. A lost put is invisible once the row is
overwritten, and a put that is replayed twice is invisible anyway. With skewed keys nearly every put
on a hot row is overwritten before anyone reads it.

Linearizability checking is also exponential in the number of open operations, and a write of unknown
outcome stays open forever.

## Choice

- Every put also adds a 36-bit amount, derived from its id, to a sum cell in the same mutation. Any
  later read then identifies the set of applied writes.
- A row has at most six unsettled writes. After three unknown outcomes its slot moves to a new row.
- A read that fits the current state is ordered at once, without branching.

Appending ids to a list would give the order directly, but an append is a conditional write: it takes
another path than the blind writes that carry the main load, and rows grow without bound.

The sum paid off in the first chaos run. Of the first four violations, all had the right register
value, and only the sum was short by the lost puts.

P5 is checked on the recorder's clock alone, from its own `ListServers` calls, so that clock skew
between machines cannot cause or hide a violation.

## Bugs that the histories found

| how it showed | cause | fix |
|---|---|---|
| Simulation: a server acknowledged writes 3 s after it was listed as dead | It had been paused. On resuming it forwarded the queued requests to the new owners and relayed their answers. The writes were durable, but P5 has no exception | A forwarded write needs the forwarder's read lease before it is sent and before the reply |
| Simulation: no coordinator for over 60 s | Each interrupted takeover leaves a catalog log. The successor sealed them one after another, and waited 22 s for each that HDFS could not close | The wait counts once, from the rename |
| Chaos: 856 rows had lost acknowledged writes | All processes were killed, and one DataNode came back with a disk image from 2 s before. HDFS truncated the open logs to that replica | The DataNode's disk counter |
| Chaos, with the counter: 126 rows had lost acknowledged writes | The image was 0.2 s old, and the counter advances every 0.5 s. No periodic counter closes this window | Lease recovery keeps the longest verified replica among the restarted ones |
| Simulation: a heal time of 66 s | A server's reported stall counted only syncs with records. One that had lost HDFS while idle looked healthy and was given recovered ranges. Under reads alone it would never have been fenced | The stall counts from the request of any sync |
| Simulation: no coordinator ever became active | An elected coordinator yields if its takeover is slow. With a short unresponsive timeout that limit was below the timed sealing fallback, so the coordinators aborted each other in turn | The limit includes the fallback's clock margin, and grows with each yield |
