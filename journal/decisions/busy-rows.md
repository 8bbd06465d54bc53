# Busy rows: defer only writes that conflict

## Problem

In 6d95c1a5, a range deferred a write if any write of its row had arrived since its caller's last confirmation. Rollups and day rows were 2 to 3.5 times slower than in 6caa28a3, which had no such check. One light client with a round trip of 40 ms slowed all writers of its rows 5 to 13 times. The check was also written three times, for blind writes, transactions and drops.

## Options

| option | why not, or why |
|---|---|
| Bigtable's contract: an abandoned write may follow any later one | Deletes about 700 lines, but a delayed delete again erases an acknowledged write |
| Queue blocked writes at the owner | Saves their polling, but they still wait for the distant client's pings |
| Conflicts of single cells | Ten table updates for a sample instead of two. Different columns at one timestamp therefore still conflict |
| Keep deferrals between different `froe-client` processes | Protects against a killed process completely, but counters with several writers keep their round trip |
| **Conflicts of rows and timestamps, and a `cancel` that awaits its attempts** | Chosen; docs/internals/late-requests.md has the rule, and `model/write_order.pml` its model and nine mutants |

The first four were rejected by reasoning.

## Decisions

- **The table of arrival times is set-associative.** In the earlier one, a key had three shared slots, as in a Bloom filter. With two keys for each write, we computed 2% of needless deferrals at 200,000 writes a second, so almost every batch of 100 would have had one. `WriteOrderTest` allows 20 in 400,000.
- **A reservation replaces the table for its holder.** Under load the table evicts a key before a distant caller is confirmed. The mutant `RESERVATION_NEEDS_TABLE` shows the starvation.
- **A killed `froe-client` keeps part of its protection.** Without any check, its delayed attempt could replace its successor's writes for 10 s. An attempt that travels for over 750 ms is therefore still checked. That left [a window](../bugs/killed-client-replaces-successor.md), which is now closed.
- **Every range records its rows.** Admission with that table was 1 to 2% of a server's samples in a profile, so the switch that avoided it is deleted.

## Results

One shared VM. Four cores ran two servers of 1.5 GB, three DataNodes and the clients, with the log on HDFS. A separate generator, whose additions had one value, preceded `bench busy-rows`. Each load had 16 calls in flight for 4 s, so the JIT compiler was still busy, and mean log syncs ranged from 1.5 to 10 ms. 03e9c38f alternated with 6caa28a3; 6d95c1a5 ran before and after them. Figures are rows a second, in thousands.

| load | 6caa28a3 | 6d95c1a5 | 03e9c38f | this change alone (3afb87aa), one run |
|---|---|---|---|---|
| batches that add to 50 rows | 59, 77, 96 | 26, 21, 16 | 46, 56, 67 | 52 |
| the same beside the distant client | 70, 58, 103 | 14, 12, 15 | 70, 98, 108 | 121 |
| single additions to one row | 3.3, 3.3, 4.1 | 3.0, 2.8, 2.8 | 3.6, 2.9, 4.5 | 4.7 |
| the same beside the distant client | 4.5, 5.2, 5.1 | 0.4, 0.4, 0.5 | 4.0, 2.5, 4.6 | 4.8 |
| batches for Zipf day rows | 45, 44, 54 | 15, 11, 19 | 46, 24, 33 | 25 |
| the same beside the distant client | 47, 65, 49 | 17, 13, 13 | 48, 47, 48 | 37 |
| the distant client's p50 for the 50 rows, ms | 57, 61, 53 | 351, 388, 356 | 58, 54, 52 | 51 |

Deferrals of the nearby writers fell from up to 8 for each row to 0.00. The target, 1.5 times the rate of 6caa28a3, is **missed**: the rates are about equal, and lower for day rows without the distant client. That is this change's bound, since 6caa28a3 has no admission to remove. Single additions wait for log syncs. Before the memtable became columnar, its insertions were 52% of a server's samples for day rows.

The distant client's batches for day rows still took 220 ms, against 70 ms in 6caa28a3. About one entry of each was deferred. Both generators counted their timestamps from the same start, so they probably set the same cells.

## The times of a lease

| | |
|---|---|
| A lease lasts | 750 ms from its ping, which is less than HAProxy needs to leave a silent server; plus four round trips, and 100 ms for each megabyte of the call |
| A ping starts | Every 100 ms while a change is open, also if earlier ones are unanswered. With a round trip of 5 ms or more, also every 250 ms for 5 minutes after the last change |
| A write waits for a ping | Only if the last one ended more than about 375 ms ago, or half of the call's timeout. It then needs a timeout of over three round trips |
| An administrative change waits for one | Always |

The age of the last ping, less one round trip, counts as the request's time in transit, and makes its attempts expire earlier: by at most the connection's shortest round trip and a quarter of the timeout, up to 375 ms. Only that round trip can make a write's status earlier, by a quarter of the timeout at most. A proxy that ends HTTP/2 acknowledges pings itself, so a delay before it is not detected; `deploy/haproxy.cfg` passes TCP through.

## Reservations

Meanwhile the write has a reservation: conflicting writes that first arrive later are deferred too, also those of `froe-client`. A write that only waits for a reservation has none of its own, so a row recovers from abandoned writes. A reservation lasts three pings of its caller, plus 100 ms at the first deferral, and later twice the time since the last one, from 10 ms to 4 s.

The arrival times are in one set-associative table of at most 8 MiB for each server. An eviction from it can cause one needless deferral; a write that returns under its reservation needs no lookup.
