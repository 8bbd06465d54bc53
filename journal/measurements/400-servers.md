# The run on 400 servers

## Questions that one machine cannot answer

On 32 cores, 60 servers already share their processors and one disk, a fetch is a memory copy, and a lost rack resets its connections.

1. On about 17 separate machines: does each step of the procedure work when hosts are really cut off, and when a power loss drops unsynced writes? That is the smallest cluster with two racks that fail in turn, four more for 3-of-4 segments, and five JournalNodes.
2. On 400 servers: do latency, CPU time and the heal times hold with 80,000 ranges, 220 DataNodes and 20 full backlogs in a rack? Does the cluster take 12 million writes/s of ten values through flushes, and return every acknowledged write?

The procedure runs on one machine first, with nine loopback addresses as its hosts.

## The rehearsals

One machine: a crash and a restart of every process, with 884,879 writes read back and no violation.

Then 21 servers on 18 VMs, commit `d48f1c69`, with control hosts of two cores and full backlogs of 6.4 GB:

| Fault | Heal, s | Remark |
|---|---|---|
| A server | 1.06 | |
| A rack of two, 25 s later | 4.3 | Cold, because the first victim had been a standby of both. Later faults waited for `standby_ready` |
| A silent rack with the control roles | 24.6 | Cold too. The takeover took 9.1 s on two saturated cores, and the mirror then stalled for over 14 s |
| Power loss; two hosts stay down | Writes after 58 | `declare-lost` took 6.4 s, and all ranges served 17 s after its start |

The checker found no violation in 876,720 writes. The generator's own verification did not run: a second generator exhausted that VM's memory.

Disks of 8 GB were too small. Open files reserve their largest size, so HDFS had no room while it held 27 MB, and a flush of 4,000 ranges had not ended after two minutes. The runs therefore used disks of 24 GB, which keep unsynced writes in a power loss. **So the first question is answered only for the control hosts.**

## The run

[Scaling](last-run-on-400-servers.md#how-to-repeat-it) has the set-up. This run had one more victim, and 64 handlers in the NameNode.

### Results

One run of commit `9002e5b1`, with 401 servers, 221 DataNodes, the HA control roles and 80,000 ranges that have files. The load is 1.5 million writes/s, in batches of 1,000 random rows, and 5,000 reads/s. Each of the 41 servers that failed held 3.3 to 4.6 GB unflushed, in about 8 GB of log. A heal counts from the fault until each affected range has answered a read and a write.

| | Result | Target |
|---|---|---|
| Create the table, until every range has acknowledged a write | 13 s | |
| `admin flush` of all ranges | 167 s | |
| A row's p50; p99 | 45; 174 ms | |
| A batch's p50; p99. It waits for the slowest of about 370 servers | **237; 546 ms** | 20; 50 ms |
| Cores of each server with its share of the DataNodes | 0.53 | |
| Cores of the active coordinator; NameNode; each ZooKeeper | 0.8; 0.9; 0.3 | |
| A grouped query over 591 million rows, beside that load | 31 s; the writes' p99 did not rise | |
| A server crashes | **1.9 s** | 0.5 s |
| A rack crashes with its DataNodes | **6.6 s** | 1 s |
| A rack goes silent with the active coordinator and NameNode | **15.1 s** | 3 s |
| Slowest request to a healthy range in those three faults | 1.5; 1.7; **1.1 s** | 0.3 s in the last |
| Power loss, and eight hosts stay down: from power-on until the write rate is back | **86 s**; about 9% of the batches still waited for a row | 60 s |
| `admin declare-lost` of those hosts, until all ranges serve | **57 s**, after a first call had timed out | 10 s |
| Three minutes at 12 million writes/s of ten values, with flushes, on the remaining 385 servers | **6.0 million/s;** 231 million writes failed | 12 million/s |
| Acknowledged writes read back; lost | 10,196 million after the faults, 1,473 million after that; 0 | 0 |
| History checker | 0 violations in 2.1 million writes and 55 million row reads | 0 |

- **The VMs limit the latencies.** Their network is a user-space tunnel with round trips of 2 ms or more, which took as much CPU time as Froe. Their hosts took 0.1 cores from the median VM and 2.6 from the worst. Without a fault, the slowest row of 5 s took 0.3 to 1.2 s.
- **Running servers were fenced as slow:** three under the steady load, 27 of 385 in the five minutes after the power loss, and at least eight in the last phase. Most had pings of over 100 ms.
- **The NameNode limits flushes,** to about 500 to 800 files a second. The last phase reached 12 million writes/s at 0.8 cores for each server, until flushes began. Its small logs needed over twice that rate of files, so most servers refused writes.
- Between the power loss and the declaration, the generators counted 90 million writes as failed. Their errors were not recorded.
- The eight hosts were in two racks. Eight in three racks or more can hold all replicas of a block: by arithmetic, of up to 10 among 2 million blocks on 400 hosts.
- Only the control hosts dropped their unsynced writes in the power loss.

**A bug of the benchmark.** Each generator computed its share of a backlog from its own routes, which are now paged, so each wrote almost a whole one. We ended that step after 657 s, by redefining its loop in the running generators. The table then had about 9 billion rows, written at 13 million a second, and the victims had begun to flush. They held 3.3 to 4.6 GB unflushed in 8 GB of log, not the defined 6.4 GB. The share now comes from the coordinator.

### What bounds the misses

| Miss | Evidence | Bound |
|---|---|---|
| A batch's p50 of 237 ms | A server's mean sync was 5 ms and a row's p50 45 ms, against 7 ms on 21 servers with the same rate for each generator. Froe used 211 cores, and the tunnel and kernel 214 | A batch waits for the slowest of 370 servers, and some VMs lost over half of their cores. We did not separate the generators' tunnels from the servers' |
| One crash: 1.9 s | The coordinator saw it sealed after 0.20 s, reassigned after 0.39 and replayed after 0.75. The history checker saw 1.39 s | The slowest of 200 probes, where the slowest row without a fault took 0.7 to 1.0 s |
| A rack's crash: 6.6 s | The kills spread over 1.0 s. The 20 seals ended after 0.7 to 2.5 s, about 90 ms apart, and the replays after 3.1 to 5.7 s. Each log needed about 1 MB of splitting | The seals do not overlap fully, as on 100 hosts before. The time of the replays is not explained; with the standbys of the silent rack they took 0.6 to 1.6 s |
| The silent rack: 15.1 s | NameNode active after 2.9 s. The standby coordinator chose to replace its peer after 2.7 s, began its takeover after 5.1 and was active after 9.1. Routes changed from 11.5 s on | Four waits in turn: the election, the takeover, new evidence of the silence, the seals. Release 6d95c1a5 took 13.7 s on 100 hosts, so **the concurrent takeovers have gained nothing here**. Healthy ranges did gain: 1.1 s instead of 6.9 |
| Power loss: 86 s | Coordinator active after 29 s. Most ranges were reassigned after 36 to 56 s, and the last after about 85. The server VMs used 3.0 of 4 cores | Cold JVMs, replays and the clients' held writes share two cores for each server. A quarter of the ranges then served no reads until the declaration. We did not find which rows the remaining batches waited for, nor why 43 million writes failed in the first 80 s and 47 million around the declaration |
| `declare-lost`: 57 s | Thread dumps show `OpenLogScan` in NameNode calls. The command scans twice, for the preview and for the declaration | Several calls for each log file of about 500 logs, open or closed. The first call exceeded its timeout of a minute, which is now five |

### Fenced as slow

The health rules compare a server with its peers. They fenced servers with pings of 100 to 400 ms, against 4 to 8 ms: three under the steady load, 27 after the power loss, and at least eight in the last phase. Some of those VMs had lost most of their cores to their hosts; we did not check each. No supervisor ran, so we restarted them by hand. A rule that tolerates a cold start's load is untried.

### 12 million writes a second

The first attempt reached 7.4 million: each generator has two sending threads, and both were saturated. We killed it after 90 s, unverified, and started two generators on each VM, with another table.

The second reached 11.6 to 11.9 million in its first two measured windows, with 0.83 cores for each server and its DataNode. Then the logs reached their 640 MB, and flushes began. Over three minutes it averaged 6.0 million, with a row's p99 of 42 s, and 231 million writes failed. All 1,473 million acknowledged writes were read back.

More than 250 servers refused writes because their flushes were behind, and their flush threads waited in the closing of files. The active NameNode had 4,635 calls queued, for 403 ms on average, and its namespace grew by about 800 files a second. `admin flush` had made 480 a second, with edit syncs of 12 ms. Each file costs a create, an addBlock, an fsync and one or two completes, and 64 handlers wait for those syncs.

Our settings made that worse: the first attempt's table was unflushed too, so 160,000 ranges had to flush for each 640 MB, about 1,600 files a second. The default backlog and 80,000 ranges need about 90. A million ranges need 1,100, so the bound matters for the target. Fewer synced NameNode calls for each file, or one file for many ranges, are untried.
