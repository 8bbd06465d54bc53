# Journal

Each entry records one decision: the problem, the options with their numbers, and the wrong guesses. An entry describes the code of its time; [the manual](../README.md#documentation) describes the present.

## Recovery

| Entry | Outcome |
|---|---|
| [Heal time](heal-time.md) | The JIT compiler dominated the first profile. A cold heal fell from 9 s to 3 s |
| [Split outputs](piece-placement.md) | One recomputable output for each task stays on its worker, and the new owner sorts |
| [Standby replay](standby-replay.md) | Sorted runs on a standby cut the heal from 3 s to 0.6 s, and from 5.9 s to 0.7 s on eight machines |
| [Rebalancing standbys](standby-rebalancing.md) | A moving range feeds both standbys until its flush |
| [Warm-ups](warm-ups.md) | The serving warm-up and the heap touch no longer paid, and were removed |
| [The machine test](machine-test.md) | Separate machines showed slow exit detection, a false eviction and page faults; the p99 under flushes is open |
| [Speculative splitting](speculative-splitting.md) | Gained 0.4 s; removed in favor of standbys |
| [Early writes](early-writes.md) | A recovering range accepts blind writes before its replay ends |
| [Rack loss](rack-loss.md) | From 39 s to 13 s on 400 servers; the fetch and the slowest owner dominated |
| [Cold start](cold-start.md) | Coordinators stalled while they sealed hundreds of logs, and deposed each other; fixed |
| [Pauses of healthy ranges](healthy-range-pauses.md) | Reads are hedged, and a move resumes writes when its flush stalls |
| [When to fence a server](failure-detection.md) | A lost lock alone fences no server. Now the backstop of the next entry |
| [One view of health](one-view-of-health.md) | Peers' connections and pings tell silent, hung and slow nodes apart |
| [Health under load](health-under-load.md) | Limits grow with the load; a broken link drains, and full disks evict nobody |

## Log and HDFS

| Entry | Outcome |
|---|---|
| [The log on HDFS](log-on-hdfs.md) | HDFS instead of BookKeeper, with a checksum and an index in each 512-byte chunk |
| [Group commit](log-group-commit.md) | Sync at once, and compress with LZ4 |
| [Sealing without lease recovery](sealing-without-lease-recovery.md) | Open files stay open, are fenced on the DataNodes, and are copied |
| [The fence inside the DataNodes](replica-fence.md) | Froe's own protocol on the DataNode's IPC port |
| [Failed and rolled-back DataNodes](datanode-faults.md) | Standby files, pings before placement, disk counters and noted lengths |
| [Assumptions about HDFS](hdfs-assumptions.md) | Reading Hadoop's source found a retried rename that was not durable, among other faults |
| [Faults of HDFS and ZooKeeper](hdfs-and-zookeeper-faults.md) | The daemons sync their images, and rejoin unattended |

## Catalog, tables and time

| Entry | Outcome |
|---|---|
| [Where the catalog is stored](catalog-in-own-log.md) | In the coordinator's own log on HDFS |
| [A truncated catalog](truncated-catalog.md) | Names outside the log reveal it, and it is refused |
| [The catalog's mirror](catalog-mirror.md) | An asynchronous copy that deletions wait for, copied in turn to each coordinator's disk |
| [Backups and undeletion](backups.md) | Both are ranges without owners, which share the table's files |
| [Changes of tables](schema-change-order.md) | Check that all servers answer, suspend the table, then commit |
| [Balancing](balancing.md) | One weight for range count and load |
| [Cluster time](cluster-time.md) | A majority confirms the time; without one, max-age tables refuse reads |
| [Retention time](retention-time.md) | The catalog keeps a rate-limited time for discarding cells |

## Storage

| Entry | Outcome |
|---|---|
| [The write path](range-write-path.md) | One short critical section for each edit |
| [Idempotency tokens](idempotency-tokens.md) | A watermark for each client, and the applied numbers above it |
| [Memtable index](memtable.md) | A B+-tree instead of sorted runs |
| [SSTable blocks](sstable-blocks.md) | The memtable's encoding under a codec, without prefix compression |
| [Series blocks](series-blocks.md) | Separate streams as one more block codec, with the structure inferred from the data |
| [Dashboard reads](dashboard-reads.md) | Reads waited behind writes on shared connections and threads |
| [Mixed sizes](mixed-sizes.md) | Disks and standbys limit large values, and copies do not |
| [Small cells](small-cells.md) | The cells of a row travel and are stored together; the telemetry benchmark |
| [Read semantics](read-semantics.md) | Garbage collection is defined as immediate, so no result depends on compactions |
| [Costs of a row's history](history-costs.md) | Aggregates store running totals, and deletes cost logarithmic time |
| [Compaction policy](compaction-policy.md) | Size tiers of 8 files, and a full compaction at a third of garbage |
| [Compaction of data that expires](time-windows.md) | Seven time windows halve the bytes written |
| [The CPU cost of writes](write-cost.md) | Where standbys spend their time; less allocation, and no disk writes for runs that are flushed soon |
| [Flush pacing](flush-pacing.md) | The first flush follows the latency of log syncs; most of the p99 after a heal came from the VM |
| [Write throughput](write-throughput.md) | Paced flushes and shared streams; the disk bounds the sustained rate |
| [Read path](read-path.md) | Several connections, local block reads, and scans without cell objects |

## Bounds

| Entry | Outcome |
|---|---|
| [Memory plan](memory-plan.md) | A guarantee for each budget, and a pool to borrow from |
| [Overload](overload.md) | Small heaps failed in three ways; incomplete requests got a budget too |
| [Large rows and slow scans](large-rows.md) | Large pages have their own threads and connections |
| [Costly requests](costly-requests.md) | A control thread, time slices, larger G1 regions, and a limit on the rate of large allocations |
| [Work of a request](work-bounds.md) | Predicates run without the range lock, and tables share the pools |
| [Work that kills servers](work-isolation.md) | It is isolated after successive owners die |

## Interfaces

| Entry | Outcome |
|---|---|
| [The API](bigtable-api.md) | Cloud Bigtable v2 over gRPC, for its clients |
| [Routing in the client](client-dispatch.md) | A service that wraps Bigtable's messages, with the outcome in the response |
| [Chunk rules of Google's clients](client-chunk-rules.md) | Row keys are repeated for the async Python client, and chunks split no UTF-8 character |
| [Assumptions about gRPC, ZooKeeper and the API](rpc-assumptions.md) | Checked against their sources, with the faults found |
| [Import and export](import-and-export.md) | Two passes; an ambiguous file is refused with the option that decides |
| [Hosting, filters and security](hosting-and-security.md) | One event thread for a server's ranges |
| [Authorization under Kerberos](kerberos-authorization.md) | Only Froe's principals are admitted |
| [The lock service](lock-service.md) | One reconciliation loop instead of Curator's recipes |

## Tests

| Entry | Outcome |
|---|---|
| [Runtime and modules](runtime-and-modules.md) | Time, threads and I/O are injected, on Java 17 |
| [Deterministic simulation](deterministic-simulation.md) | One thread for each blocked task, and only one runs |
| [Checking histories](history-checker.md) | Each put also adds to a sum, so a lost or repeated write stays visible |
| [Network and standby faults](network-and-standby-faults.md) | Chaos runs in private network namespaces |
| [Disk loss tests](disk-loss-tests.md) | Two disks are lost at any instant; earlier tests had missed five ways to lose writes |
| [Fuzzing](parser-fuzzing.md) | Mutations under valid checksums, with a bound on allocation |
| [Independent check](independent-check.md) | A separate recorder and checker; it found losses under wrong clocks and in a seal |
| [Separate machines](separate-machine-faults.md) | Real power losses found faults that killed processes do not |
| [The verdict and the alerts](verdict-and-alerts.md) | The elected coordinator derives one verdict, without waiting for HDFS |
| [Data of earlier releases](release-data-sets.md) | The archive has whole HDFS disks, so that open logs stay open |
| [Deployment checks](deployment-checks.md) | Several documented procedures failed when first run, and were fixed |
| [Launching processes](local-cluster.md) | A shell for each child ends it with its launcher |
| [Probes, signals and retries](shared-test-tools.md) | One implementation of each; fixed intervals on the recovery path stay |
| [Test time](test-time.md) | `mvn verify` fits 15 minutes on two cores |

## Earlier figures

| Entry | Content |
|---|---|
| [Baseline](baseline.md) | The first untuned commit that verified every write |
| [Release 0.1.0 on one machine](figures-0.1.0-one-machine.md) | Every run of heal time, writes, reads and balancing |
| [Release 0.1.0 at scale](figures-0.1.0-scaling.md) | Every run on up to 401 servers, and of the control plane |
