# Health under load

The [view of health](one-view-of-health.md) had been measured only at a light load on one machine. The
simulation, a loaded cluster of eight VMs, and five 4-core VMs at their peak each found faults in it.
`docs/health.md` has the figures: from `415e4c58` for the gray faults, and from builds just before and
after it for the silent hosts.

## False alarms

| Problem | Options | Result |
|---|---|---|
| At the peak, the host with the most control roles saturated first. Its pings took 45 ms against 6, and it was fenced twice in two minutes; the throughput fell from 640,000 to 357,000 writes/s | Pings on a connection of their own: not enough, they still took 80 ms, probably in the VMs' tunnel. A higher fixed limit: it would hide 100 ms of delay. No eviction while the cluster is busy: it would keep a broken host too | The limits are divided by the median host's idle share. 26 minutes of overload then had at most 2 bad rounds. The factor is at most 5, so that a server stopped 90% of the time is still found on a saturated machine |
| Full disks fenced three servers, because the catalog's open file still synced | A typed error for a lack of space: it misses quotas and safe mode. Rolling the catalog's log: closing a file frees its reservation, so that succeeds | The coordinator syncs a temporary file of a log's block size. A log does the same after 12 failed files, which ends the growth of 1.3 files a second |
| On two starved cores a server was fenced as hung | The timeout follows the lateness of the peers' heartbeats | Built, but the guess about the cause was wrong: both cases were new processes in cold code, beside peers that were on time. The rule now also skips an incarnation's first 10 s |
| The new rule for slow leaders replaced a healthy coordinator and a healthy NameNode at 60% of the peak: 52 ms against 5, 0 and 40, and 46 ms against 1, 31 and 12 | Its limit was 25 ms although a probe has two round trips, and the witness on the standby's own host is always fast | 50 ms, divided by the idle share. Only unit tests have run since; before, it replaced a NameNode and a coordinator with 100 ms of delay, each after 10 s |

## Missed faults

- **Two servers.** The budget required two working servers, so a slow one missed P4 in 9 seeds. The syncs
  had identified it all along. Pings cannot, so the round trip of each server's reports is a third link. The
  suspect's own probes had also made every DataNode look slow; it no longer runs them. The tenth seed, 32008982,
  waits for a lone rebooted replica, and has nothing to do with health.
- **One broken link.** Nothing shows which end is at fault, and a fence of the other one paused healthy
  ranges for up to 24 s on a stock HDFS. Relaying through a third server would hide the fault, but needs a second
  forwarding path. One end is now drained first. On VMs, HAProxy left both ends after 7.2 s and nothing was fenced in 25 s.
- **A delayed DataNode was never evicted under load.** A sync counted once for each 256 KB. A slow pipeline
  collects larger batches, so its syncs read as 44 ms, against 14. The part is now 1 MB, and a host with slow
  pings or a partition loses its DataNode with its server. The partition was not measured again.
- **A takeover lost the deadline of a drain** (seed 50038637). The successor continued the eviction, so it gave no new
  verdict, and never fenced the server. An evicted server that has ranges and stays bad now gets a new deadline.

## Bugs that the changes had

- The coordinator's cleanup deleted a server's trial file. The `FileNotFoundException` was read as a fence, the
  log created no further file, and it stalled 40 s later for 22 s. Only real full disks showed it.
- A trial after 4 failed files stopped the search for a pipeline without two stalled disks, hence the 12.
- A restarted, evicted server was ready for 0.4 s until its first verdict, and HAProxy used it.

## Where the time goes

| Step, s after the fault | Silent host | With the control roles, first run | Second run |
|---|---|---|---|
| ZooKeeper's followers and the standby NameNode act | | 1.2 | 1.2 |
| The standby coordinator has its session again | | 2.2 | 2.3 |
| It is active | | 2.8 | 2.9 |
| Fence | 1.1 | 3.5 | 3.4 |
| Sealed | 1.5 | 4.1 | 3.8 |
| Replayed | 1.8 | 5.7 | 4.3 |
| The generators have healed | 2.6 | 6.0 | 5.4 |

- In the first run one server found the new coordinator 1.2 s late, because its ZooKeeper client was trying the silent
  host. With the announcement all seven connected within 0.5 s. That run also followed another recovery by 50 s, so
  its replay was partly cold.
- When its host returned, the old coordinator still believed that it was elected, and took over for 1 s. It now waits for its session.
- ZooKeeper's client sleeps up to 1 s before it reconnects. A new session would avoid that, but fails the same way while the election runs; not built.
- Four lost probes instead of five would gain 0.2 s. An outage of 0.5 s loses three and one of 0.7 s four, so the limit stays.
- The generators saw the new routes up to 0.4 s late, and then needed 0.7 to 1.0 s. By reading, one network thread
  rejected their whole queue, and one retry thread routed it. That now runs on four retry threads; the runs above precede it.
- Five consecutive bad rounds, instead of 6 of 8, moved the eviction for 100 ms of delay from 6.6 and 6.1 s to 5.1 and 5.2 s.
  Packet loss still takes 7 s, because some seconds lose no probe.

## The hour at 90%

Five 4-core hosts ran `415e4c58` with `server.memory=8GB`, `log.max-files=16` and a max-age of 30 s. The peak of two
minutes was 765,000 writes/s, which they could not sustain: of the 689,000 offered, about 649,000 succeeded, with a p99 of
3 s. No node was `SUSPECT`, and no leader changed. The load ended after 49 minutes, when the generator had sent
2^31 writes, the limit of its ledger. A whole hour needs two generators.

## A failed experiment

The first series had the default backlog, and a fault every 45 s. The recovered ranges had not been flushed by the next
fault, so each later recovery split several old logs, in 3 to 13 s, and those logs filled the disks.
Successive faults within about two minutes are therefore slower than the documented figures.
