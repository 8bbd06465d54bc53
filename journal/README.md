# Journal

`decisions/` has one file for each design decision: the problem, the options with their numbers, and the wrong guesses. `measurements/` has checks and earlier figures, and `bugs/` one file for each bug. An entry describes the code of its time; [the manual](../README.md#documentation) describes the present.

## Recovery

| Entry | Outcome |
|---|---|
| [Heal time](decisions/heal-time.md) | The JIT compiler dominated the first profile. A cold heal fell from 9 s to 3 s |
| [Split outputs](decisions/piece-placement.md) | One recomputable output for each task stays on its worker, and the new owner sorts |
| [Standby replay](decisions/standby-replay.md) | Sorted runs on a standby cut the heal from 3 s to 0.6 s, and from 5.9 s to 0.7 s on eight machines |
| [Rebalancing standbys](decisions/standby-rebalancing.md) | A moving range feeds both standbys until its flush |
| [Warm-ups](decisions/warm-ups.md) | The serving warm-up and the heap touch no longer paid, and were removed |
| [The machine test](measurements/machine-test.md) | Separate machines showed slow exit detection, a false eviction and page faults; the p99 under flushes is open |
| [400 servers](measurements/400-servers.md) | The questions of the run on separate machines |
| [Where the time goes](measurements/where-the-time-goes.md) | On 400 servers, a recovery waited for series of NameNode calls while the workers were 38% idle |
| [The heal of a rack on 400 servers](measurements/rack-heal-on-400-servers.md) | From 6.6 s to 3.35 s, and from 15 s to 8.9 s with the control roles. Busy hosts and the event thread bound the rest |
| [The last runs on 400 servers](measurements/last-run-on-400-servers.md) | File opens and route pages stalled a power loss, and a successor missed its standbys. Starved hosts bound the rest |
| [Checks of the fixes of recoveries](measurements/checks-of-recovery-fixes.md) | What held, the regressions, the leads and the changed tests |
| [The last checks of the bug round](measurements/last-checks.md) | The finds, the leads, and the promises on the final code |
| [Review of the promises](measurements/review-of-promises.md) | Each weakened promise and contradiction, and its state |
| [Checks of those changes](measurements/checks-of-heal-changes.md) | Four regressions, the remaining leads, and the tests that became less strict |
| [Round trips of a seal](decisions/seal-round-trips.md) | A rename and one listing, for any number of files |
| [A warm takeover](decisions/warm-takeover.md) | A standby reads the log's tail itself, without the NameNode |
| [The coordinator's fan-out](decisions/recovery-fan-out.md) | Paced messages, and an index of standbys |
| [The event thread's costs](decisions/event-thread-costs.md) | Less work for each report, and a recovery's events pass the queue |
| [Overlapped takeovers](decisions/takeover-overlap.md) | From 58 NameNode round trips to 14 |
| [A slow cluster](decisions/slow-cluster.md) | Late work is used, and busy nodes stay |
| [The NameNode's load](decisions/namenode-load.md) | Flushes make half the calls, and yield to recoveries |
| [Simulated costs](decisions/simulated-costs.md) | The simulation counts NameNode calls and events, and recovers 400 servers |
| [Speculative splitting](decisions/speculative-splitting.md) | Gained 0.4 s; removed in favor of standbys |
| [Early writes](decisions/early-writes.md) | A recovering range accepts blind writes before its replay ends |
| [Rack loss](decisions/rack-loss.md) | From 39 s to 13 s on 400 servers; the fetch and the slowest owner dominated |
| [A rack with the control roles](decisions/rack-failover.md) | Healthy logs need no NameNode, repairs keep three racks, and one policy decides both failovers |
| [Cold start](decisions/cold-start.md) | Coordinators stalled while they sealed hundreds of logs, and deposed each other; fixed |
| [Pauses of healthy ranges](decisions/healthy-range-pauses.md) | Reads are hedged, and a move resumes writes when its flush stalls |
| [When to fence a server](decisions/failure-detection.md) | A lost lock alone fences no server. Now the backstop of the next entry |
| [One view of health](decisions/one-view-of-health.md) | Peers' connections and pings tell silent, hung and slow nodes apart |
| [Health under load](decisions/health-under-load.md) | Limits grow with the load; a broken link drains, and full disks evict nobody |

## Log and HDFS

| Entry | Outcome |
|---|---|
| [The log on HDFS](decisions/log-on-hdfs.md) | HDFS instead of BookKeeper, with a checksum and an index in each 512-byte chunk |
| [The log service](decisions/log-service.md) | Segments in the DataNodes halve a write's latency |
| [Segments as the default](decisions/log-service-default.md) | Finalization checks each log service, and each replica's own time is the evidence of health |
| [Power loss](decisions/power-loss.md) | Four acknowledgments for the catalog, five JournalNodes, and declarations by disk identity |
| [Group commit](decisions/log-group-commit.md) | Sync at once, and compress with LZ4 |
| [Sealing without lease recovery](decisions/sealing-without-lease-recovery.md) | Open files stay open, are fenced on the DataNodes, and are copied |
| [The fence inside the DataNodes](decisions/replica-fence.md) | Froe's own protocol on the DataNode's IPC port |
| [Failed and rolled-back DataNodes](decisions/datanode-faults.md) | Standby files, pings before placement, disk counters and noted lengths |
| [Replica verification](decisions/replica-verification.md) | Each DataNode verifies its own closed replicas within a week |
| [Assumptions about HDFS](decisions/hdfs-assumptions.md) | Reading Hadoop's source found a retried rename that was not durable, among other faults |
| [Faults of HDFS and ZooKeeper](decisions/hdfs-and-zookeeper-faults.md) | The daemons sync their images, and rejoin unattended |

## Catalog, tables and time

| Entry | Outcome |
|---|---|
| [Where the catalog is stored](decisions/catalog-in-own-log.md) | In the coordinator's own log on HDFS |
| [A truncated catalog](decisions/truncated-catalog.md) | Names outside the log reveal it, and it is refused |
| [Writes behind a log without a proven end](decisions/death-before-seal.md) | A death before the seal, uncommitted spills, and stamps in API tokens |
| [Serving through a NameNode outage](decisions/namenode-outage.md) | A server commits its time limit before it uses a long directory check |
| [The mirror's log](decisions/mirror-log.md) | An open log of the records that the mirror lacks publishes recoveries |
| [The catalog's mirror](decisions/catalog-mirror.md) | An asynchronous copy that deletions wait for, copied in turn to each coordinator's disk |
| [Change files](decisions/change-files.md) | Positions are commit times. Changes are recovered after the heal, and drops are expanded after their flush |
| [Comparing and testing two sites](decisions/replica-verification-across-sites.md) | Checksums of row groups, with samples of the rows that differ. Sequential writers make the lost writes a suffix |
| [Replication](decisions/replication.md) | A replica pulls raw edits, and logs its position with each. A former primary repairs single rows |
| [Backups and undeletion](decisions/backups.md) | Both are ranges without owners, which share the table's files |
| [Changes of tables](decisions/schema-change-order.md) | Check that all servers answer, suspend the table, then commit |
| [Two releases in one cluster](decisions/cluster-version.md) | The catalog has a version, which only the operator raises |
| [Rolling upgrades](decisions/rolling-upgrades.md) | A rack at a time, tested with the binaries of 6d95c1a5 |
| [Moves of busy ranges](decisions/busy-range-moves.md) | A closing range needs fewer flushes, and none is paced |
| [Routes in pages](decisions/paged-routes.md) | Clients load them on demand, and servers along a tree; a gap is a route |
| [Balancing](decisions/balancing.md) | One weight for range count and load |
| [Cluster time](decisions/cluster-time.md) | A majority confirms the time; without one, max-age tables refuse reads |
| [Retention time](decisions/retention-time.md) | The catalog keeps a rate-limited time for discarding cells |

## Storage

| Entry | Outcome |
|---|---|
| [The write path](decisions/range-write-path.md) | One short critical section for each edit |
| [Idempotency tokens](decisions/idempotency-tokens.md) | A watermark for each client, and the applied numbers above it |
| [Memtable index](decisions/memtable.md) | A B+-tree instead of sorted runs |
| [Appended samples](decisions/sample-memtable.md) | The later samples of a row go to an array, in a quarter of the memory |
| [Busy rows](decisions/busy-rows.md) | One write admission, which defers only writes that conflict |
| [SSTable blocks](decisions/sstable-blocks.md) | The memtable's encoding under a codec, without prefix compression |
| [Indexes for 5 TB](decisions/dense-servers.md) | Compressed root indexes, and key gaps that choose the file without a read |
| [Series blocks](decisions/series-blocks.md) | Separate streams as one more block codec, with the structure inferred from the data |
| [Columnar reads](decisions/columnar-reads.md) | Time bounds, chunked blocks, and a merge of runs that falls back row by row |
| [Dashboard reads](decisions/dashboard-reads.md) | Reads waited behind writes on shared connections and threads |
| [Mixed sizes](decisions/mixed-sizes.md) | Disks and standbys limit large values, and copies do not |
| [Small cells](decisions/small-cells.md) | The cells of a row travel and are stored together; the telemetry benchmark |
| [Read semantics](decisions/read-semantics.md) | Garbage collection is defined as immediate, so no result depends on compactions |
| [Costs of a row's history](decisions/history-costs.md) | Aggregates store running totals, and deletes cost logarithmic time |
| [Compaction policy](decisions/compaction-policy.md) | Size tiers of 8 files, and a full compaction at a third of garbage |
| [Compaction of data that expires](decisions/time-windows.md) | Seven time windows halve the bytes written |
| [The CPU cost of writes](decisions/write-cost.md) | Where standbys spend their time; less allocation, and no disk writes for runs that are flushed soon |
| [Flush pacing](decisions/flush-pacing.md) | The first flush follows the latency of log syncs; most of the p99 after a heal came from the VM |
| [Small requests](decisions/small-requests.md) | Syncs are 3 ms apart, and one thread reads all small writes once for each |
| [Write throughput](decisions/write-throughput.md) | Paced flushes and shared streams; the disk bounds the sustained rate |
| [Read path](decisions/read-path.md) | Several connections, local block reads, and scans without cell objects |

## Bounds

| Entry | Outcome |
|---|---|
| [Memory plan](decisions/memory-plan.md) | A guarantee for each budget, and a pool to borrow from |
| [Overload](decisions/overload.md) | Small heaps failed in three ways; incomplete requests got a budget too |
| [Large rows and slow scans](decisions/large-rows.md) | Large pages have their own threads and connections |
| [Costly requests](decisions/costly-requests.md) | A control thread, time slices, larger G1 regions, and a limit on the rate of large allocations |
| [Work of a request](decisions/work-bounds.md) | Predicates run without the range lock, and tables share the pools |
| [Work that kills servers](decisions/work-isolation.md) | It is isolated after successive owners die |

## Interfaces

| Entry | Outcome |
|---|---|
| [The API](decisions/bigtable-api.md) | Cloud Bigtable v2 over gRPC, for its clients |
| [Metrics tables](decisions/metrics-tables.md) | A row for each label set and day; what bounds the CPU time |
| [Batches of puts](decisions/put-batches.md) | Cells move through flushes and compactions as columns |
| [The collectors' port](decisions/collector-port.md) | The existing HTTP port; TCP acknowledgments as pings; 503 for a missing table |
| [Reading change streams](decisions/change-stream-readers.md) | A page of changes is a scan with a long poll; partitions split, and never have to merge |
| [Rollups](decisions/rollups.md) | The owner of a summary's range computes it again from the stored samples, and writes it under its own fence |
| [SQL](decisions/sql-engine.md) | An ANTLR grammar and Froe's own engine; owners return partial results in pages |
| [The speed of queries](decisions/query-speed.md) | Batches of rows, skipping by time, and what bounds the missed targets |
| [Tokens for Python and Node](decisions/client-token-packages.md) | A package for each gives a call's attempts one token |
| [Routing in the client](decisions/client-dispatch.md) | A service that wraps Bigtable's messages, with the outcome in the response |
| [Chunk rules of Google's clients](decisions/client-chunk-rules.md) | Row keys are repeated for the async Python client, and chunks split no UTF-8 character |
| [Assumptions about gRPC, ZooKeeper and the API](decisions/rpc-assumptions.md) | Checked against their sources, with the faults found |
| [Import and export](decisions/import-and-export.md) | Two passes; an ambiguous file is refused with the option that decides |
| [Footers and the repeated hour](decisions/import-footers-and-repeated-hour.md) | `import` resolves both where the file decides, and otherwise refuses it |
| [Hosting, filters and security](decisions/hosting-and-security.md) | One event thread for a server's ranges |
| [Authorization under Kerberos](decisions/kerberos-authorization.md) | Only Froe's principals are admitted |
| [The lock service](decisions/lock-service.md) | One reconciliation loop instead of Curator's recipes |

## Tests

| Entry | Outcome |
|---|---|
| [Runtime and modules](decisions/runtime-and-modules.md) | Time, threads and I/O are injected, on Java 17 |
| [Deterministic simulation](decisions/deterministic-simulation.md) | One thread for each blocked task, and only one runs |
| [Checking histories](decisions/history-checker.md) | Each put also adds to a sum, so a lost or repeated write stays visible |
| [Network and standby faults](decisions/network-and-standby-faults.md) | Chaos runs in private network namespaces |
| [Disk loss tests](decisions/disk-loss-tests.md) | Two disks are lost at any instant; earlier tests had missed five ways to lose writes |
| [Fuzzing](decisions/parser-fuzzing.md) | Mutations under valid checksums, with a bound on allocation |
| [Independent check](measurements/independent-check.md) | A separate recorder and checker; it found losses under wrong clocks and in a seal |
| [Review of changed tests](measurements/review-of-changed-tests.md) | Which of the tests that were changed after a failure hid a defect |
| [Review of the promises](measurements/review-of-promises.md) | The state of each weakened promise and contradiction |
| [Checks of the fixes](measurements/checks-of-fixes.md) | What held in replication, rollups, collectors and the core, and the remaining leads |
| [The cost of fixes](measurements/cost-of-fixes.md) | The fixes for lost writes and wrong answers slowed no benchmark beyond its noise |
| [Check of SSTable 4](measurements/check-of-sstable-4.md) | Property tests, fuzzing and files of earlier builds; no wrong answer |
| [Separate machines](measurements/separate-machine-faults.md) | Real power losses found faults that killed processes do not |
| [The verdict and the alerts](decisions/verdict-and-alerts.md) | The elected coordinator derives one verdict, without waiting for HDFS |
| [Data of earlier releases](decisions/release-data-sets.md) | The archive has whole HDFS disks, so that open logs stay open |
| [Deployment checks](measurements/deployment-checks.md) | Several documented procedures failed when first run, and were fixed |
| [Launching processes](decisions/local-cluster.md) | A shell for each child ends it with its launcher |
| [Probes, signals and retries](decisions/shared-test-tools.md) | One implementation of each; fixed intervals on the recovery path stay |
| [Test time](decisions/test-time.md) | `mvn verify` fits 15 minutes on two cores |

## Earlier figures

| Entry | Content |
|---|---|
| [Baseline](measurements/baseline.md) | The first untuned commit that verified every write |
| [Release 0.1.0 on one machine](measurements/figures-0.1.0-one-machine.md) | Every run of heal time, writes, reads and balancing |
| [Development commits](measurements/figures-development.md) | All one-machine figures between 0.1.0 and d48f1c69 |
| [Writes with logs in HDFS files](measurements/figures-writes-on-hdfs-logs.md) | Peak rates and mixed sizes before the log service |
| [Health](measurements/figures-health.md) | Latency under silent, slow and partitioned hosts on eight VMs, and the margins of each verdict |
| [TLS](measurements/figures-tls.md) | Its cost in writes and in a heal, before release 0.1.0 |
| [Sustained load](measurements/sustained-load.md) | Heap, files and debt stay level for 45 minutes; a server takes 1.5 cores, against a goal of one |
| [Control plane and dense servers](measurements/figures-scale-development.md) | Their figures on development commits |
| [400 servers](measurements/400-servers.md) | No lost write; the timelines of each fault, and the NameNode's limit on flushes |
| [Release 0.1.0 at scale](measurements/figures-0.1.0-scaling.md) | Every run on up to 401 servers, and of the control plane |
| [Fault tests before 6caa28a3](measurements/figures-fault-tests.md) | 100,000 seeds, chaos, and faults on separate machines |

## Open bugs

- [An abandoned collector request could replace a later write](bugs/abandoned-collector-request.md)
- [After a clock steps back, a read depends on compactions](bugs/backward-step-shows-compaction.md)
- [The numbered retry of a batch with thousands of entries for one row times out](bugs/batch-retry-times-out.md)
- [A bulk write of Google's Java client erased a later write after `cancel(false)`](bugs/cancelled-bulk-erases-write.md)
- [Among too many ReadChangeStream calls, one can wait long for its turn](bugs/change-call-turns-are-unordered.md)
- [A coordinator's crash during a change holds that table or range until the takeover](bugs/change-waits-for-takeover.md)
- [The history checker overloaded itself, and hid violations](bugs/checker-overloads-itself.md)
- [A DataNode reported intact replicas as lost after a second rollback, or as a clone](bugs/cloned-datanode-reports-loss.md)
- [A CSV export that has lost whole lines imported as complete](bugs/csv-export-lacks-row-count.md)
- [A DataNode that was no HDFS superuser deleted no segment](bugs/datanode-needs-superuser.md)
- [A write of the Bigtable API can appear after a read that followed its call](bugs/delayed-write-follows-read.md)
- [The drain of a server with early writes waits for the seal](bugs/drain-waits-for-seal.md)
- [An extended lease outlasts the client's delay of 1 s](bugs/extended-lease-outlasts-delay.md)
- [After a power loss, one unreadable replica blocks the seal](bugs/failed-volume-blocks-seal.md)
- [A write that ended its server could reach every server](bugs/fatal-write-reaches-every-owner.md)
- [Five unrelated kills during one range's recovery closed it for 5 minutes](bugs/five-kills-isolate-range.md)
- [Two sites gave one family ID to different families](bugs/forced-promotions-use-family-ids.md)
- [On disks that were full to the last byte, no table could be deleted](bugs/full-disks-block-deletion.md)
- [Full scratch disks block a recovery](bugs/full-scratch-disks-block-recovery.md)
- [One timestamp in nanoseconds fails a query for all rows](bugs/future-sample-fails-query.md)
- [A cancelled write of Google's Java client can erase a later write](bugs/google-java-cancel-follows-ping.md)
- [Rollups with many groups on one server fail each other](bugs/large-rollups-starve-each-other.md)
- [Without a NameNode, a server that has used up its open log files stops writing](bugs/last-log-file-needs-namenode.md)
- [Servers that returned late stayed almost empty](bugs/late-servers-stay-empty.md)
- [Logs kept replacing their files while all DataNodes were slow](bugs/logs-sustain-overload.md)
- [A read of metrics that waited for an accepted loss missed series](bugs/metric-read-spans-loss.md)
- [A NameNode whose host dropped only full-size packets was not replaced](bugs/namenode-host-drops-large-packets.md)
- [After a crash, new change readers and the first flush wait for the whole log](bugs/new-change-readers-wait-for-split.md)
- [Commands on tables waited for silent endpoints](bugs/new-client-waits-for-silent-endpoints.md)
- [Node's PartialFailureError omits entries that were never written](bugs/node-partial-failure-omits-entries.md)
- [One call of Google's Node client can store its value as two versions](bugs/node-retry-adds-version.md)
- [Retries of the Node client restore deleted rows if its calls share one options object](bugs/node-shared-options-restore-deleted.md)
- [The oldest summaries of a rollup can be partial](bugs/oldest-summaries-are-partial.md)
- [An isolated write also blocked other writes of its row and size](bugs/other-large-write-is-isolated.md)
- [After an outage of over a minute, some deletes wait for the operator](bugs/outage-needs-accept-time.md)
- [A stopping server resets the connections in its accept queue](bugs/port-close-resets-connection.md)
- [After a reboot, DataNodes that could be clones delay all writes until the seal](bugs/possible-clones-delay-early-writes.md)
- [One call of a Google Python client can be applied twice](bugs/python-retry-applies-twice.md)
- [The pages that a query read ahead ended the server, or failed the query](bugs/query-read-ahead-exhausts-memory.md)
- [The loss of one of three racks and of another DataNode blocks a seal](bugs/rack-and-node-block-seal.md)
- [The replicas on a disk that was removed from a running DataNode stayed counted](bugs/removed-volume-stays-counted.md)
- [After a whole restart, requests that need the time wait for most servers](bugs/restart-waits-for-clock-quorum.md)
- [A retried batch applied a row's entries in reverse](bugs/retried-batch-is-reversed.md)
- [In a rollback, `rolling` accepts a standby that cannot read the catalog](bugs/rollback-accepts-unusable-standby.md)
- [A flush of samples with long keys makes a range unreadable, or ends its servers](bugs/root-index-exhausts-heap.md)
- [A simulated run can end without any server](bugs/simulation-fences-all-servers-at-end.md)
- [On a slow link, one client's writes deferred each other](bugs/slow-link-defers-own-writes.md)
- [A timeout of a dependent stage dropped a page of changes or rows](bugs/stage-timeout-drops-changes.md)
- [A takeover hid a replica deficit until the first scan (partly open)](bugs/takeover-hides-replica-deficit.md)
- [With tiny pages, a change reader did not catch up within a minute](bugs/tiny-pages-delay-change-reader.md)
- [Two empty JournalNodes copied a lagging third, and HDFS rolled back](bugs/two-empty-journals-roll-back.md)
- [A new write with an unstamped API token waits for the seal](bugs/unstamped-token-waits-for-seal.md)
- [After an upgrade with one DataNode lost, the cluster waited and named no remedy](bugs/upgrade-needs-every-datanode.md)
- [The verdict does not name a DataNode's failed volume](bugs/verdict-omits-failed-volume.md)
- [Wrong clocks on most servers deleted cells early](bugs/wrong-clocks-on-most-servers.md)

## Fixed bugs

- [Abandoned writes kept a busy row reserved for as long as the load lasted](bugs/abandoned-writes-reserve-row.md)
- [`accept-loss` discarded edits after its call had ended](bugs/accept-loss-after-its-call.md)
- [`accept-loss` discarded a closed file that HDFS had copied to a stopped DataNode](bugs/accept-loss-ignores-copied-replica.md)
- [With `namenode.accept-old-disk`, safe mode never ended](bugs/accept-old-disk-stays-in-safe-mode.md)
- [Admin commands gave up before they tried a running server](bugs/admin-skips-running-endpoints.md)
- [Admin commands waited for each silent endpoint in turn](bugs/admin-waits-for-silent-endpoints.md)
- [The text `12345678` added 3544952156018063160 to a sum](bugs/aggregate-text-read-as-binary.md)
- [`ORDER BY` used the wrong one of two names that differ by case](bugs/alias-hides-other-case-column.md)
- [Servers miss or leave a new coordinator](bugs/announcement-precedes-activation.md)
- [A client without any credential took all calls of a TLS server](bugs/anonymous-watches-block-calls.md)
- [A client without any credential ended a TLS server with health watches](bugs/anonymous-watches-exhaust-heap.md)
- [`deploy` moved the control roles when a host in a new rack was appended](bugs/appended-host-moves-control-roles.md)
- [Under a locale that is not installed, `set` merged different keys](bugs/arguments-garbled-by-locale.md)
- [`await-replicas` ignored the files of the catalog's mirror](bugs/await-replicas-ignores-mirror.md)
- [A nested filter of ListBackups could overflow the stack](bugs/backup-filter-overflows-stack.md)
- [A family drop or a stricter rule removed earlier writes from a backup that was being created](bugs/backup-follows-later-schema-change.md)
- [A complete backup was empty after a restore of the catalog](bugs/backup-ready-before-mirror.md)
- [A backup that began while all clocks were ahead restored without unexpired cells](bugs/backup-records-unconfirmed-time.md)
- [A backup that was pending at a demotion saved other rows](bugs/backup-spans-demotion.md)
- [Entries of one MutateRows call for one row were applied out of order](bugs/batch-entries-reordered.md)
- [Batches that waited for a missing table had no memory limit](bugs/batches-await-missing-table.md)
- [A finalized replica that lacked its last byte dropped an acknowledged batch](bugs/block-file-lacks-last-byte.md)
- [Busy servers were fenced as faulty](bugs/busy-servers-fenced.md)
- [Two coordinators fence each other while ZooKeeper hangs](bugs/bypass-causes-takeover-cycle.md)
- [A cancelled batch replaced a write that followed the cancellation](bugs/cancellation-precedes-abort.md)
- [A cancelled bulk write replaced a later write of the same millisecond](bugs/cancelled-bulk-replaces-same-millisecond.md)
- [A cancelled DropRowRange deleted rows after a recovery](bugs/cancelled-drop-row-range.md)
- [The planning of abandoned queries blocked a server's other queries](bugs/cancelled-planning-continues.md)
- [A cancelled SampleRowKeys kept its requests to the ranges](bugs/cancelled-sample-row-keys.md)
- [Cancelled reads of `froe-client` delayed or failed later ones](bugs/cancelled-scanner-calls-stay-queued.md)
- [Applied writes ended with CANCELLED, which means "not applied"](bugs/cancelled-write-applied.md)
- [A cancelled write of `froe-client` can erase a later write](bugs/cancelled-write-follows-later-write.md)
- [`LOWER` and `UPPER` held threads long after their query had ended](bugs/case-mapping-ignores-cancellation.md)
- [A rollup of a rollup stopped without the progress table](bugs/chained-rollup-needs-progress-table.md)
- [A coarse sum was absent if one finer sum overflowed](bugs/chained-sum-is-absent.md)
- [ReadChangeStream calls stopped advancing when their memory budget was full](bugs/change-calls-starve-polls.md)
- [A clock that had been ahead hid the loss of changes from their reader](bugs/change-loss-hidden-by-clock.md)
- [A change position could follow an edit that a crash then lost](bugs/change-position-follows-unsynced-edit.md)
- [A change reader that started or ended at the present omitted acknowledged writes](bugs/change-reader-present-by-one-clock.md)
- [A change reader without a start time failed with OUT_OF_RANGE](bugs/change-reader-starts-in-expired-file.md)
- [After a crash, change readers waited until the whole log was split](bugs/change-readers-wait-for-whole-log.md)
- [A process kept a channel to every endpoint that it had ever called](bugs/channels-of-replaced-peers.md)
- [Chaos reported deleted files as lacking replicas](bugs/chaos-counts-deleted-files.md)
- [A test's damage to a checkpoint raced with the rollup's own write](bugs/checkpoint-test-races.md)
- [After a cluster was replaced, an open client reported an existing table as missing](bugs/client-keeps-old-routes.md)
- [A client that is partitioned from one server cannot use its ranges](bugs/client-partition-blocks-ranges.md)
- [The correction of clocks that were behind deleted backups at once](bugs/clock-correction-deletes-backups.md)
- [An offset between the sites' clocks refused a planned switch](bugs/clock-offset-refuses-switch.md)
- [A forward jump out of a regression hid unexpired cells](bugs/clock-overshoot-hides-cells.md)
- [Steps of all clocks of under a minute each hid cells early](bugs/clock-steps-add-up.md)
- [The response of a cloned DataNode counted as a fence](bugs/clone-counts-as-fence.md)
- [The clone of a DataNode's disk shared its rollback counter](bugs/cloned-datanode-disk.md)
- [A close or a cancellation skipped entries in the middle of a row's batch](bugs/close-skips-batch-entries.md)
- [A cluster in a directory with a space or a non-ASCII letter failed, and wrote outside it](bugs/cluster-directory-not-ascii.md)
- [`cluster down` in a moved directory reported success, and stopped nothing](bugs/cluster-down-in-moved-directory.md)
- [`cluster up` waited two minutes for a restarted standby NameNode](bugs/cluster-up-awaits-standby-safe-mode.md)
- [The first summary of a rollup of a rollup was partial](bugs/coarse-rollup-starts-partial.md)
- [After all servers crashed, a third of them got every range](bugs/cold-start-skips-startup-wait.md)
- [Without a cluster time, the collectors' port trusted the server's clock](bugs/collectors-use-unconfirmed-clock.md)
- [A command could take a finalized cluster for an old one](bugs/command-precedes-cluster-version.md)
- [Three commands printed data and had no `--json`](bugs/commands-without-json.md)
- [A damaged or foreign commit record stopped a NameNode and the JournalNodes](bugs/commit-record-unchecked.md)
- [A time-range delete and a compaction removed other cells from a pending backup](bugs/compacted-delete-expires-backup-cells.md)
- [An operator's compaction blocked backups, undeletes and log repairs](bugs/compaction-blocks-backup.md)
- [A long compaction kept flushed memtables, and ended its server](bugs/compaction-keeps-memtables.md)
- [Concurrent exports of one backup failed](bugs/concurrent-backup-exports-fail.md)
- [A conditional write lost its cell in a family that was re-created meanwhile](bugs/conditional-write-spans-family-change.md)
- [One control host that accepted no new connection stopped every range](bugs/control-host-accepts-no-connections.md)
- [A hung local disk under the active coordinator blocked all recoveries](bugs/coordinator-blocks-on-logging.md)
- [A coordinator whose messages reached no server kept the election](bugs/coordinator-host-drops-large-packets.md)
- [A silent DataNode could become the source of a copy while its peer was declared dead](bugs/copy-from-silent-datanode.md)
- [A local copy of the catalog did not know its cluster](bugs/copy-of-another-cluster.md)
- [A running rejoin discarded the last copy of rows that the new primary had lost](bugs/copy-precedes-rejoin-restart.md)
- [A coordinator with a wrong `store.root` deleted the catalog copy of an earlier release](bugs/copy-without-cluster-id-deleted.md)
- [A corrupt open segment on one JournalNode lost an acknowledged edit in a failover](bugs/corrupt-open-segment-loses-edit.md)
- [Corrupt replicas were not replaced on three or four DataNodes](bugs/corrupt-replicas-stay.md)
- [A corrupt replica of a segment counted as usable](bugs/corrupt-segment-replica-counts.md)
- [The retry of a write with many cells blocked its row, or failed with `FAILED_PRECONDITION`](bugs/costly-retry-blocks-row.md)
- [A cluster whose directory was moved while it ran never served again](bugs/counter-advances-off-its-disk.md)
- [A CSV export and import changed an aggregate whose bytes spell a number](bugs/csv-export-aggregate-text.md)
- [A line that was cut inside a string took the following lines with it](bugs/cut-string-swallows-lines.md)
- [A DataNode that moves at a restore, and is restored again, keeps the cluster waiting](bugs/datanode-moved-at-restore.md)
- [A write that a dead server had logged was ordered before an earlier one](bugs/dead-owner-logs-late-write.md)
- [A declaration counted an empty JournalNode as a copy of the edits](bugs/declaration-counts-empty-journalnode.md)
- [A declared DataNode received new files after a partition](bugs/declared-datanode-takes-writes.md)
- [A large deferred batch failed unrelated writes](bugs/deferred-batch-fails-other-writes.md)
- [A deferred delete of a crashed `froe-client` erased a later write](bugs/deferred-resend-of-dead-client.md)
- [A time-range delete removed other cells from a pending backup](bugs/delete-expires-backup-cells.md)
- [Deleted tables exceeded `backup.max-entries`, and then blocked every backup](bugs/deleted-tables-exceed-max-entries.md)
- [A replaced NameNode had all three replicas of acknowledged log files deleted](bugs/deposed-namenode-deletes.md)
- [DropRowRange of a distant client failed while other clients dropped unrelated prefixes](bugs/distant-drop-starves.md)
- [A ZooKeeper member that returned to a wiped ensemble served its old tree](bugs/diverged-zookeeper-member.md)
- [A drained primary that had lost edits became a replica without them](bugs/drained-primary-hides-loss.md)
- [The documented restart of a drained server evicted it as partitioned](bugs/drained-restart-evicts.md)
- [A partly applied DropRowRange reported NOT_FOUND](bugs/drop-rows-not-found-but-applied.md)
- [An aggregate in an earlier version's CSV export was misread if its bytes spell a number](bugs/earlier-csv-aggregate-read-as-decimal.md)
- [An unchecked exception in the early open of a file halted the server](bugs/early-file-open-halts-server.md)
- [Early writes filled the memtables, and stopped the new owner's healthy ranges](bugs/early-writes-fill-memtables.md)
- [A condition on an empty key field missed a row](bugs/empty-key-field-not-found.md)
- [A read of an empty row range succeeded for a missing table](bugs/empty-range-hides-missing-table.md)
- [A replaced NameNode with a hung disk sometimes did not exit](bugs/epoch-monitor-ends-at-activation.md)
- [A write with an evicted token applied twice after the clocks stepped back](bugs/evicted-token-applied-twice.md)
- [One cancelled Python call closed the connection of all its client's calls](bugs/expired-call-closes-connection.md)
- [Expired cells stayed on disk indefinitely in three plain schemas](bugs/expired-cells-retained.md)
- [A family drop was committed after its deadline, and removed the re-created family](bugs/expired-table-change.md)
- [Unreplicated writes that have expired from the stream are not saved](bugs/expired-unreplicated-writes.md)
- [After a long outage, a time-range delete brought an expired version back](bugs/expired-version-returns.md)
- [`EXPLAIN` and result metadata exhausted the heap](bugs/explain-exhausts-heap.md)
- [`replication export` could not pass a row with many unreplicated writes](bugs/export-fails-on-busy-row.md)
- [A repeated `backup export` kept a manifest that named missing files](bugs/export-keeps-stale-manifest.md)
- [The export of unreplicated writes listed a drop that was replicated](bugs/export-lists-replicated-drop.md)
- [A finished export was empty after a power loss](bugs/export-not-synced.md)
- [Overlapping exports published a corrupt file](bugs/export-overlap-corrupts-file.md)
- [`backup export` archived another cluster's file](bugs/export-reads-other-cluster.md)
- [Saved writes could not be exported after `replication stop`](bugs/export-refuses-after-stop.md)
- [`backup export --verify` replaced a good export after a restore of the catalog](bugs/export-replaced-by-retaken-backup.md)
- [An export replaced a symbolic link whose target did not exist](bugs/export-replaces-dangling-link.md)
- [`export` erased a file that it should append to, and widened a file's mode](bugs/export-replaces-destination.md)
- [`backup export` replaced the manifest of another backup whose checksum file was damaged](bugs/export-replaces-unverified-manifest.md)
- [Stored text reached the terminal as control sequences](bugs/export-text-not-inert.md)
- [`backup export --verify` repaired nothing on HDFS](bugs/export-verify-fails-on-hdfs.md)
- [`backup export --verify` passed a copy that could not be imported](bugs/export-verify-keeps-bad-manifest.md)
- [One failed volume kept a DataNode with several from starting](bugs/failed-volume-stops-datanode.md)
- [A node warned that ZooKeeper had granted `sessionTimeout=0ms`](bugs/false-session-timeout-warning.md)
- [A query that ended its receiving server could reach every server](bugs/fatal-merge-reaches-every-server.md)
- [A fenced server acknowledged writes after others had stopped waiting for it](bugs/fence-delay-ignores-writer.md)
- [The opens of data files delayed the catalog after a power loss](bugs/file-opens-delay-catalog.md)
- [After a power loss, reads waited minutes for the opens of data files](bugs/file-opens-delay-reads.md)
- [A finalization succeeded although a server had not heard of it](bugs/finalization-misses-server.md)
- [One truncated, finalized replica overruled two intact ones](bugs/finalized-replica-truncated.md)
- [After a full restart, the first server got all ranges](bugs/first-server-gets-all-ranges.md)
- [A sum of doubles that overflowed stopped a rollup](bugs/float-overflow-stops-rollup.md)
- [A floating-point `SUM` lost whole values](bugs/float-sum-cancels.md)
- [A recovery's NameNode calls queued behind all flushes](bugs/flushes-delay-namenode-calls.md)
- [A replica skipped its copy after both sites were forced](bugs/forced-draining-primary-skips-copy.md)
- [After a forced switch, a metrics table had samples that label matchers missed](bugs/forced-switch-hides-series.md)
- [A write whose token was forgotten was repeated until its deadline](bugs/forgotten-token-retried.md)
- [DataNodes refused log files, and the verdict named no lack of space](bugs/full-datanodes-unreported.md)
- [When HDFS was full, nothing could be deleted](bugs/full-store-blocks-deletions.md)
- [SQL functions allocated their results before they reserved them](bugs/functions-allocate-before-reserving.md)
- [One call of Google's Java, HBase or Node client counted twice, or restored a deleted value](bugs/google-retry-applies-twice.md)
- [An HA cluster never served again after a NameNode's port had changed](bugs/ha-cluster-changed-options.md)
- [The HBase adapter returned wrong rows for a `FuzzyRowFilter`](bugs/hbase-fuzzy-filter-matches-all.md)
- [Safe mode ended a call after 2 s, and a changed session timeout went unreported](bugs/hdfs-and-zookeeper-retries.md)
- [Commits that waited for a backup stopped a server's compactions](bugs/held-commits-stop-compactions.md)
- [Held reads of many keys made a server refuse reads of healthy ranges](bugs/held-reads-refuse-healthy-reads.md)
- [Writes held for a dead server failed the writes to a healthy range that moved](bugs/held-writes-fail-moving-range.md)
- [A hung disk of one DataNode stopped the writes of the server on its host](bugs/hung-local-read-stops-writes.md)
- [A marker's write on a hung volume had no timeout in the log](bugs/hung-marker-write-delays-segment.md)
- [An idle log stayed on a segment that had lost a replica](bugs/idle-log-keeps-degraded-segment.md)
- [Idle streams fill a relay's budget](bugs/idle-streams-fill-relay.md)
- [The import summary miscounted the cells that a max-versions rule hides](bugs/import-collected-count-wrong.md)
- [`import` stored the header of an appended file](bugs/import-concatenated-files.md)
- [`import` dropped a first row, as a header or as units](bugs/import-drops-first-row.md)
- [No option imported `24:00` at its time](bugs/import-hour-24.md)
- [`import` read the end of an interval as an offset](bugs/import-interval-as-offset.md)
- [A quoted 8-digit number in `cells` was stored in an aggregate as its bytes](bugs/import-json-aggregate-text.md)
- [`import` refused a Windows file without a final newline](bugs/import-refuses-notepad-csv.md)
- [`import` wrote unchecked lines of a file that changed](bugs/import-rereads-changed-file.md)
- [An import skipped a damaged last row, and moved late samples by an hour](bugs/import-skips-damaged-last-row.md)
- [A column of lists or composite keys was taken for the columns of a CSV file](bugs/import-splits-list-column.md)
- [`import` stored the rule below a header as a row](bugs/import-stores-header-rule.md)
- [`import` stored totals and statistics as rows](bugs/import-stores-statistics.md)
- [`import` stored a line of unknown units as a sample](bugs/import-stores-units-line.md)
- [`import` read the time in `2025-03-01-0930` as an offset](bugs/import-time-read-as-offset.md)
- [`import` read the year 91 as 2091](bugs/import-two-digit-year.md)
- [`import` selected the wrong delimiter for a valid file](bugs/import-wrong-delimiter.md)
- [`import` stored timestamps with a zone name 1 to 10 hours wrong](bugs/import-zone-abbreviation.md)
- [An owner applied a direct batch with surplus cells or too few tokens](bugs/inconsistent-direct-batch.md)
- [The interceptor held a write behind batches that change other columns](bugs/interceptor-serializes-batches.md)
- [The token interceptor swapped the tokens of equal entries in a retry](bugs/interceptor-swaps-tokens.md)
- [Seven integration tests failed now and then](bugs/intermittent-integration-tests.md)
- [`KeyboardInterrupt` skipped the Python package's delay](bugs/interrupt-skips-python-delay.md)
- [No command reached the rows of a former primary whose successor was lost during the rejoin](bugs/interrupted-rejoin-locks-table.md)
- [One marker without a descriptor stopped the repair of all logs](bugs/invalid-marker-stops-repairs.md)
- [An invalid write got UNKNOWN if its owner died](bugs/invalid-write-reports-unknown.md)
- [An isolated compaction stops a change stream at a drop](bugs/isolated-compaction-stops-stream.md)
- [A coordinator in an isolated rack fences the other racks' servers](bugs/isolated-coordinator-fences-others.md)
- [One ReadChangeStream call exhausted a server's heap](bugs/joined-tokens-exhaust-heap.md)
- [Empty JournalNodes copied a journal that lacked an earlier segment](bugs/journal-gap-passes-commit-check.md)
- [After a disk error, a JournalNode closed its ports and never exited](bugs/journalnode-hangs-after-disk-error.md)
- [Two truncated, rebooted replicas overruled a late, intact third](bugs/k1-late-third-replica.md)
- [`accept-loss` discarded logs on DataNodes that were only stopped](bugs/k11-accept-loss-stopped-datanodes.md)
- [A shared timeout let two truncated replicas seal a log within 1.4 s](bugs/k2-shared-replica-wait.md)
- [After a power loss and two lost disks, a recovery waited for an operator](bugs/k29-lone-rebooted-replica.md)
- [A seal kept a tail that only one replica had intact](bugs/k3-corrupt-tail-kept.md)
- [A killed client's write could replace its successor's](bugs/killed-client-replaces-successor.md)
- [The output of a killed CSV export could import as complete](bugs/killed-csv-export-accepted.md)
- [No replica was verified on a file system with blocks over 256 KB](bugs/large-block-size-stops-verification.md)
- [A cell near the size limit keeps a former primary from rejoining](bugs/large-cell-blocks-rejoin.md)
- [Concurrent large reads of metrics failed each other](bugs/large-metric-reads-fail-each-other.md)
- [A write whose postings could never fit got 503 forever](bugs/large-postings-retry-forever.md)
- [A large rejected record stops the Kafka feed](bugs/large-rejected-record-stops-kafka-feed.md)
- [The numbered retry of a very large batch is partly refused as overload](bugs/large-retry-refused.md)
- [A large row could not be read while another scan ran on its server](bugs/large-row-read-evicted.md)
- [Deleting one series stopped a rollup for good](bugs/large-summary-row-stops-rollup.md)
- [An unreplicated value of the maximum size kept a former primary from rejoining](bugs/largest-value-blocks-rejoin.md)
- [After drains, one server's wrong clock became the cluster's time](bugs/last-server-sets-cluster-time.md)
- [A dead forwarder's delayed delete erased a later write](bugs/late-attempt-erases-write.md)
- [The first attempt of a repeated DropRowRange deleted later writes](bugs/late-drop-row-range.md)
- [A full or hung temporary directory made a read end or block a server](bugs/late-zstd-load.md)
- [An abandoned warm-up leaked the replay budget, and a later cold recovery never ended](bugs/leaked-replay-budget.md)
- [ListBackups listed an older, imported backup first](bugs/list-backups-order.md)
- [The SQL page listed functions without their restrictions](bugs/listed-functions-refused.md)
- [With TLS, a collector could not verify the load balancer](bugs/load-balancer-certificate-name.md)
- [`log dump` exited with 0 although a log file was missing](bugs/log-dump-ignores-gap.md)
- [A healthy log moved to a segment that the silent rack had broken](bugs/log-moves-to-broken-standby.md)
- [A DropRowRange with a prefix of 64 KiB was logged, and could never be replayed](bugs/long-drop-prefix.md)
- [Concurrent reads of files with qualifiers of 16 KiB exhausted the heap](bugs/long-key-index-heap.md)
- [A long list of keys gave one row for each page](bugs/long-key-list-reads-one-row-per-page.md)
- [A test of accepted losses corrupted a file without edits](bugs/loss-test-corrupted-no-edit.md)
- [A loss in a fine rollup replaced a complete coarse summary](bugs/lost-summaries-make-coarse-partial.md)
- [A `dfs.batched.ls.limit` below 100 failed the opens of data files](bugs/low-listing-limit-fails-opens.md)
- [Saturated servers were fenced during the recovery from a power loss](bugs/mass-recovery-fences-busy-servers.md)
- [`--max-age 6M` meant six minutes](bugs/max-age-uppercase-m.md)
- [The label API refused Prometheus's maximal time](bugs/maximal-end-is-refused.md)
- [After a merge, a replica can change a GC rule before earlier writes](bugs/merged-ranges-misplace-rule-change.md)
- [The deletion of old mirror files stopped assignments and table changes](bugs/mirror-cleanup-blocks-recovery.md)
- [The closed segments of the mirror's log never regained a replica](bugs/mirror-log-not-repaired.md)
- [Under a stalled mirror, coordinators replaced each other every 20 s](bugs/mirror-stall-replaces-coordinators.md)
- [A change at the start of a mirror stall closed its table or range until the stall ended](bugs/mirror-stall-suspends-table.md)
- [A clone reported an intact replica as lost, after its source was killed during a move](bugs/move-published-late.md)
- [A DataNode that had once changed its address blocked the seal after a rollback](bugs/moved-datanode-blocks-seal.md)
- [A moved DataNode that was restored twice from one image kept the cluster waiting](bugs/moved-datanode-restored-twice.md)
- [A range that moved during a rule change read with the old rule](bugs/moved-range-uses-old-rule.md)
- [A link that drops only large packets makes the NameNodes replace each other](bugs/mtu-fault-repeats-failovers.md)
- [An active NameNode that was cut off from the workers was never replaced](bugs/namenode-cut-off-from-workers.md)
- [A hung disk under the active NameNode stopped the cluster](bugs/namenode-disk-hang-stops-cluster.md)
- [One broken link between the NameNode hosts undid a failover](bugs/namenode-failover-undone.md)
- [One broken link made the NameNodes replace each other without end](bugs/namenodes-replace-each-other.md)
- [A GC rule with nested unknown fields kept every server from joining](bugs/nested-gc-rule.md)
- [One deeply nested entry failed other clients' writes](bugs/nested-value-fails-batch.md)
- [The catalog's mirror and backup manifests had new fields under the old version](bugs/new-fields-in-old-format.md)
- [A new segment was abandoned although it had a quorum](bugs/new-segment-with-quorum-abandoned.md)
- [A new coordinator reported `healthy` beside unavailable ranges](bugs/new-term-reports-healthy.md)
- [A new write was refused before a repeated token of its row](bugs/new-token-before-repeat-refused.md)
- [`delete --all | tee log` did not ask](bugs/no-prompt-with-redirected-output.md)
- [Node's fetch failed on a slow collector write](bugs/node-fetch-fails-on-continue.md)
- [A binary key that a filter removed broke a scan of Google's Node client](bugs/node-scan-after-binary-key.md)
- [A scan of Google's Node client that reached its timeout ended successfully with rows missing](bugs/node-scan-truncated-at-timeout.md)
- [A scan of Google's Node client ended successfully with rows missing under memory pressure](bugs/node-scan-truncated.md)
- [A JournalNode with an old disk voted, and the file system went back in time](bugs/old-journalnode-disk.md)
- [A single NameNode started on an old disk](bugs/old-namenode-disk.md)
- [After ZooKeeper had restarted from older disks, a hung NameNode was not replaced](bugs/old-zookeeper-disk.md)
- [One stock DataNode made every restarted coordinator exit](bugs/one-stock-datanode.md)
- [One OTLP request of 61 KB ended a server](bugs/otlp-attribute-exhausts-heap.md)
- [OTLP data points that differed only in `job` replaced each other](bugs/otlp-attribute-merges-series.md)
- [Two OTLP points became one series](bugs/otlp-renamed-labels-merge.md)
- [A NameNode outage postponed the next count of replicas](bugs/outage-postpones-replica-scan.md)
- [An outdated catalog started, and deleted the files of a table that it lacked](bugs/outdated-catalog-starts.md)
- [A restore from an outdated copy could lose flushed writes, and report no loss](bugs/outdated-copy-hides-loss.md)
- [A restore from an outdated copy lost a recovered server's writes, and reported no loss](bugs/outdated-copy-hides-recovered-server.md)
- [A new coordinator could continue an eviction that had ended](bugs/outdated-eviction-restored.md)
- [New segments skipped a readmitted DataNode](bugs/outdated-report-hides-readmitted-node.md)
- [Concurrent exports of two backups of one name replaced each other](bugs/overlapping-backup-exports.md)
- [Two overlapping repeats of one batch restored deleted rows](bugs/overlapping-repeats-restore-rows.md)
- [A read of metrics that could never fit was repeated for 25 s](bugs/oversized-read-blocks-queries.md)
- [Partitions or unrelated kills closed a healthy range until an operator acted](bugs/partitions-isolate-range.md)
- [A past pause of the NameNode kept a cut-off coordinator active](bugs/past-stall-delays-yield.md)
- [A paused server held threads of the piece port without limit](bugs/paused-peer-holds-piece-thread.md)
- [A backup lacked the cells that expired while it was being created](bugs/pending-backup-loses-expiring-cells.md)
- [A busy server with many ranges fell ever further behind its assignments](bugs/periodic-events-accumulate.md)
- [A cancelled `callServer` erased a later write](bugs/ping-ack-precedes-reset.md)
- [Under overload, the creation of a segment halted its process](bugs/placement-returns-too-few-nodes.md)
- [After a power loss, the cluster waits for every JournalNode](bugs/power-loss-needs-every-journalnode.md)
- [The primary forgets its replica's lag with its coordinator](bugs/primary-forgets-replica-lag.md)
- [Standbys and clients kept a catalog that a NameNode's old disk had lost](bugs/processes-outlive-namenode-restore.md)
- [After a delete of other rows, plain puts fail with UNKNOWN at a server's death](bugs/puts-fail-after-unrelated-delete.md)
- [Python's classic client did not retry a batch that broke after its response](bugs/python-batch-breaks-after-response.md)
- [The classic Python client's batch failed when its server was killed after a partial response](bugs/python-batch-fails-on-kill.md)
- [A cancellation cut short the delay of the Python package](bugs/python-cancel-skips-delay.md)
- [`query` escaped parts of Persian words and emoji](bugs/query-escapes-joiners.md)
- [Clients repeated a query that could not succeed](bugs/query-failure-repeats.md)
- [`query` refused SQL that starts with a comment](bugs/query-leading-comment.md)
- [`query` sent stored control sequences to the terminal](bugs/query-prints-control-characters.md)
- [A query that was resumed twice counted rows twice](bugs/query-resumed-twice-repeats-rows.md)
- [froe-client retried a query without end, and on every server](bugs/query-retries-without-limit.md)
- [A `QueryScanner` skipped rows after `orTimeout`](bugs/query-skips-rows-after-timeout.md)
- [Servers of two builds could misread each other's query state](bugs/query-state-has-no-fingerprint.md)
- [A query used the schema from before an acknowledged change](bugs/query-uses-old-schema.md)
- [`query` printed a `FLOAT32` with the digits of a `FLOAT64`](bugs/query-widens-float32.md)
- [A server could confirm a call whose cancellation waited for a thread](bugs/queued-cancellation-confirmed.md)
- [A new active NameNode counts healthy DataNodes as dead](bugs/queued-heartbeats-count-as-dead-datanodes.md)
- [Concurrent oversized reads of metrics were repeated for 25 s](bugs/queued-reads-block-oversized-read.md)
- [A broken rack link left a NameNode with two DataNodes active](bugs/rack-link-keeps-unusable-namenode.md)
- [The loss of one rack left one replica of some files](bugs/rack-loss-leaves-one-replica.md)
- [A partition between two racks caused no verdict](bugs/rack-partition-without-verdict.md)
- [Reads of unopened files failed in the first seconds of a NameNode outage](bugs/read-during-namenode-outage.md)
- [The overlong start key of a read became a range bound, which scans, replays and compactions could not handle](bugs/read-key-becomes-split-key.md)
- [`readRow` sampled too few large rows](bugs/read-row-lacks-sample-seed.md)
- [A read with a family filter returned half of an atomic write](bugs/read-spans-family-change.md)
- [Reads failed while writes filled the sender's buffer](bugs/reads-fail-behind-writes.md)
- [A failover failed if the JournalNode with the longest segment could not send it](bugs/recovery-source-drops-large-packets.md)
- [Every recovery waited for a file of the catalog's mirror](bugs/recovery-waits-for-mirror-file.md)
- [A batch whose listener cancelled it never completed](bugs/reentrant-cancellation.md)
- [A regular expression lost the case sensitivity of an alternative's first letter](bugs/regex-case-alternation.md)
- [One read with a regular expression of 29 bytes ended each owner in turn](bugs/regex-expansion.md)
- [A valid regular expression that repeats a literal brace was refused](bugs/regex-literal-brace.md)
- [A rejoin deleted the last copy of writes that the new primary had lost](bugs/rejoin-discards-last-copy.md)
- [A former primary rejoined without the cells that a raised max-age had kept](bugs/rejoin-keeps-expired-gaps.md)
- [A relay counted 64 KiB for a response of any size](bugs/relay-omits-large-responses.md)
- [A delayed write of the released `froe-client` can erase a later write](bugs/released-client-writes-late.md)
- [The repair of corrupt replicas deleted the last intact one](bugs/remover-deletes-last-intact-replica.md)
- [The runbook's repair let an empty JournalNode vote](bugs/repaired-journalnode-votes.md)
- [Servers with the same `node.name` were taken for one](bugs/repeated-node-names.md)
- [A second `catalog restore` with a newer copy lacked data files](bugs/repeated-restore-lacks-files.md)
- [A repeated `catalog restore` reported no loss where the first had](bugs/repeated-restore-reports-no-loss.md)
- [A warm replay waited for the NameNode and for other servers](bugs/replay-waits-for-namenode.md)
- [A replay loaded every expired token of the backlog, and the new owner ran out of memory](bugs/replayed-expired-tokens.md)
- [Dropping all rows of a metrics replica gave UNKNOWN](bugs/replica-drop-is-unknown.md)
- [A lagging replica dropped a family before earlier writes](bugs/replica-drops-family-early.md)
- [One exception ended a DataNode's verification of replicas](bugs/replica-scanner-ends.md)
- [The internal call ReportNode was open to the admin role](bugs/report-node-role.md)
- [With a gigabyte free on each disk, no table could be deleted](bugs/reservations-block-deletes.md)
- [`catalog restore` did not keep the unreadable log of a dead server](bugs/restore-drops-sealed-log.md)
- [`catalog restore` did not keep a partly unreadable log](bugs/restore-drops-unreadable-log.md)
- [A restored table lost its version limits](bugs/restore-drops-version-limit.md)
- [A restore after an old NameNode disk used up all family ids](bugs/restore-exhausts-family-ids.md)
- [`catalog restore` lost the writes of a range that had just been assigned](bugs/restore-loses-assigned-range.md)
- [`catalog restore` lost a confirmed family and its writes, and reported no loss](bugs/restore-loses-family-unlisted.md)
- [`catalog restore` reported `keeps_all_edits: true` although files had no replica](bugs/restore-report-omits-unreadable-files.md)
- [After a coordinator outage, a restore returned overwritten values](bugs/restore-returns-overwritten-value.md)
- [A restore trusted a superseded state in the mirror's log](bugs/restore-trusts-superseded-log-state.md)
- [After `namenode.accept-old-disk`, some segment replicas were never deleted](bugs/restored-namenode-reuses-inode-ids.md)
- [Evaluators kept their arguments, and one aggregate ended every server](bugs/retained-arguments-exhaust-heap.md)
- [Retired servers still counted in the clock quorum](bugs/retired-servers-block-cluster-time.md)
- [The simulation counted a retried batch as unanswered](bugs/retried-batch-counted-as-unanswered.md)
- [A flush committed a data file that did not exist](bugs/retried-create-reuses-inode.md)
- [One write was applied to a table and to its successor](bugs/retry-into-recreated-table.md)
- [A numbered retry restored a collected version after its GC rule was relaxed](bugs/retry-restores-collected-version.md)
- [A numbered retry can restore a value that was overwritten at the same timestamp](bugs/retry-restores-overwritten-cell.md)
- [A numbered retry restores a value that the drop of its family or table deleted](bugs/retry-survives-family-drop.md)
- [A NameNode outage rolled the real messages out of a coordinator's log files](bugs/retry-warnings-fill-logs.md)
- [The verdict was `healthy` while a ZooKeeper member was outside the quorum](bugs/returning-zookeeper-member.md)
- [A DataNode at the former address of another reported that node's replicas as lost](bugs/reused-datanode-address.md)
- [Reversed scans of a recovered range stalled reads of healthy ranges](bugs/reversed-read-of-standby-run.md)
- [A rolled-back DataNode at the address of another reported that node's replicas as lost](bugs/rolled-back-datanode-at-other-address.md)
- [`rolling restart` accepted a standby coordinator that reached no DataNode](bugs/rolling-accepts-standby-without-datanodes.md)
- [`rolling restart` stopped the last usable coordinator](bugs/rolling-accepts-unusable-standby.md)
- [`rolling restart` stopped one of the last three writable DataNodes](bugs/rolling-counts-full-datanode.md)
- [A failed server step blocked every repeat of `rolling restart`](bugs/rolling-repeat-blocked-by-drain.md)
- [A rollup's checkpoints outlived its summaries](bugs/rollup-checkpoint-outlives-summaries.md)
- [A rollup failed for good if many groups shared one key prefix](bugs/rollup-fails-for-many-groups.md)
- [A new rollup ignored a max-age inside an earlier union](bugs/rollup-ignores-earlier-union-rule.md)
- [A rollup omitted rows whose keys were near the limit](bugs/rollup-omits-long-keys.md)
- [`rollup status --wait` returned before a chain was current](bugs/rollup-wait-ignores-source.md)
- [`rollup status --wait` used the caller's clock](bugs/rollup-wait-uses-client-clock.md)
- [The root indexes and key samples of files with long keys had no limit](bugs/root-indexes-exceed-heap.md)
- [Valid tables together exceeded the size of the routes message](bugs/route-limit.md)
- [After a power loss, all servers loaded their routes from the coordinator](bugs/route-pages-saturate-coordinator.md)
- [A row sample selected too few costly rows](bugs/row-sample-drawn-twice.md)
- [Reads of a family with many changes of its max-age rule stayed on the network threads](bugs/rule-history-steps-uncounted.md)
- [Concurrent SampleRowKeys calls exhausted a server's heap](bugs/sample-row-keys-exhausts-heap.md)
- [Overlong keys of reads got INTERNAL, and were retained until the heap was exhausted](bugs/sampled-read-keys-heap.md)
- [Samples with long keys take minutes to recover](bugs/samples-expand-in-recovery.md)
- [Expressions differed from GoogleSQL](bugs/scalar-results-differ.md)
- [On a slow link, a scan made the writes of its connection time out](bugs/scan-starves-writes-of-its-connection.md)
- [A scanner reported an outage that had ended, and could not continue](bugs/scanner-keeps-failed-prefetch.md)
- [A scanner that was called again after a failure skipped rows](bugs/scanner-retry-skips-rows.md)
- [A seal reported corruption although the fourth replica was intact](bugs/seal-ignores-fourth-replica.md)
- [A sealer listed a log on a replaced NameNode, and sealed it short](bugs/seal-lists-replaced-namenode.md)
- [A waiting seal kept its thread after its term](bugs/seal-outlives-term.md)
- [A seal makes NameNode calls for each closed file](bugs/seal-waits-for-closed-files.md)
- [A second DataNode process in the same directory removed the running one's open replicas](bugs/second-datanode-process.md)
- [The second ping made writes of distant clients fail](bugs/second-ping-fails-distant-writes.md)
- [A second `catalog restore` from one copy reused terms and IDs](bugs/second-restore-reuses-ids.md)
- [A slow server was never evicted while another served a long probation](bugs/second-slow-server.md)
- [The copy of a closed segment recreated a trimmed file, or ran without need](bugs/segment-copy-outlives-need.md)
- [DataNodes deleted needed segments on the answer of a single NameNode](bugs/segment-deleted-without-durable-deletion.md)
- [The catalog's segments lacked a spare replica for 35 s after a start](bugs/segments-without-spare-replica.md)
- [A server that received no large packet of the coordinator did not open its new ranges](bugs/server-receives-no-assignments.md)
- [A server with another `store.root` acknowledged writes that could not be recovered](bugs/server-with-wrong-root.md)
- [Servers left the active coordinator for a dead one](bugs/servers-abandon-successor.md)
- [A delay of 250 ms counts as a leader's silence](bugs/short-delay-counts-as-silence.md)
- [A signal handler's ordinary exception skipped the Python package's delay](bugs/signal-timeout-skips-python-delay.md)
- [One fault of three servers isolated a harmless query](bugs/simultaneous-kills-isolate-query.md)
- [A delete on a slow link was applied after its timeout](bugs/slow-link-late-delete.md)
- [A query never resumed with a round trip of over 1 s](bugs/slow-link-query-never-resumes.md)
- [A slow link between the control hosts caused failovers without end](bugs/slow-link-repeats-failovers.md)
- [A log abandoned new files because the NameNode was slow](bugs/slow-namenode-fences-server.md)
- [A slow NameNode stopped the catalog, and its coordinator yielded](bugs/slow-namenode-stops-catalog.md)
- [One of two servers kept its ranges behind a link with a delay of 870 ms](bugs/slow-server-of-two-stays.md)
- [A row that took over 10 s to send was never written](bugs/slow-write-never-applied.md)
- [A backup lacked unexpired cells after a clock jump of under a minute](bugs/small-clock-jump-expires-backup-cells.md)
- [Thousands of small waiting requests could exceed the heap](bugs/small-requests-exceed-heap.md)
- [Early writes waited for up to 10 s after a spill had freed their memory](bugs/spill-wakes-no-write.md)
- [The files that a replay had spilled stopped all writes of the new owner](bugs/spilled-files-stop-writes.md)
- [`SPLIT` of `BYTES` ended a server](bugs/split-bytes-exhausts-heap.md)
- [Each event of the split queue visited all tasks](bugs/split-statuses-visit-all-tasks.md)
- [Some literals and functions differed from GoogleSQL](bugs/sql-functions-differ-from-reference.md)
- [SQL on a metrics table returned the rows of its index](bugs/sql-returns-index-rows.md)
- [An applied conditional write ended with INVALID_ARGUMENT](bugs/stack-overflow-hides-applied-write.md)
- [A standby NameNode exited in a failover after its JournalNodes had restarted](bugs/stale-connection-ends-standby.md)
- [An earlier, repaired outage made a coordinator block all recoveries for minutes](bugs/stale-yield-count.md)
- [A coordinator that could create no file kept the election](bugs/stalled-coordinator-keeps-election.md)
- [A stalled disk under a NameNode on a host of its own stopped HDFS](bugs/stalled-local-edit-log.md)
- [Stalled reads of many keys kept the whole request budget](bugs/stalled-multi-gets.md)
- [A standby's short log stall makes a recovery cold](bugs/stalled-standby-splits-whole-log.md)
- [A standby NameNode applied edits that were never committed](bugs/standby-applies-uncommitted-edits.md)
- [The status page showed the answer to another query, and an outdated verdict](bugs/status-page-answers-other-query.md)
- [The status page hid new recoveries, and contradicted itself](bugs/status-page-hides-recoveries.md)
- [A stock HDFS was a documented deployment, and could lose writes and miss the heal limit](bugs/stock-hdfs.md)
- [The JournalNodes refused the journal of a stock HDFS](bugs/stock-journal-id-refused.md)
- [`export` and `stop` after an interrupted rejoin lost acknowledged writes](bugs/stopped-rejoin-loses-writes.md)
- [A stopping server's health check failed before its calls had finished](bugs/stopping-server-fails-health-check.md)
- [`froe stress` and the fault `extreme-requests` could not start their clients](bugs/stress-lacks-class-path.md)
- [A new coordinator recovered logs cold while their standbys' heartbeats were queued](bugs/successor-ignores-queued-standbys.md)
- [Two results of a switch of sites were wrong](bugs/switch-reports-mislead.md)
- [A coordinator's takeover makes dozens of successive NameNode calls](bugs/takeover-calls-are-serial.md)
- [A new coordinator's first verdict took 1.6 s on 400 servers](bugs/takeover-delays-first-verdict.md)
- [A takeover without most servers made rule changes and some deletes wait for the operator](bugs/takeover-refuses-deletes.md)
- [`bench telemetry` reported correct answers as wrong](bugs/telemetry-benchmark-false-errors.md)
- [Concurrent reads of a column with many time-range deletes exhausted the heap](bugs/time-range-delete-heap.md)
- [A call of froe-client continued after `orTimeout`](bugs/timed-out-write-continues.md)
- [A write that had timed out became visible after a later read had missed it](bugs/timed-out-write-follows-read.md)
- [With TLS, HAProxy closed the connections of a busy server](bugs/tls-check-closes-busy-server.md)
- [A token without start_time was applied again, although it was repeated 2 s before](bugs/token-expires-without-start-time.md)
- [After clocks that were ahead are corrected, writes with tokens are refused](bugs/token-horizon-in-future.md)
- [A retried batch restored deleted rows while a new owner loaded its tokens](bugs/tokens-load-during-retry.md)
- [After DataNodes were replaced, `log dump` failed and `catalog restore` reported a false loss](bugs/tools-ignore-prefix-copy.md)
- [Two DataNodes that refused segments stopped a log for good](bugs/trial-file-ignores-suspects.md)
- [A CSV export that was truncated after a space or a quote imported with an altered value](bugs/truncated-csv-export-unrecognized.md)
- [A truncated, finalized replica gave an open file its length](bugs/truncated-replica-visible-length.md)
- [A standby's sort dropped acknowledged cells, and one crash then lost them](bugs/truncated-standby-run.md)
- [Two disks that rolled back by less than one counter interval shortened a log](bugs/two-recent-disk-images.md)
- [An applied table change ended with UNAVAILABLE, and tools repeated it](bugs/unavailable-change-applied.md)
- [After a restart, an unchecked clock assigned timestamps](bugs/unchecked-server-timestamp.md)
- [Dropped row ranges stayed in the heap without a limit](bugs/uncompacted-drops-exceed-heap.md)
- [A deleted table with an isolated range could be neither released nor undeleted](bugs/undelete-blocked-by-isolated-range.md)
- [One compressed status query ended a server or a coordinator](bugs/unguarded-parse.md)
- [A retry got `UNKNOWN` while its first attempt could still be applied](bugs/unknown-retry-precedes-attempt.md)
- [A corrupt replica that nothing has read counts as usable](bugs/unread-corrupt-replica-counts.md)
- [Responses to calls that were already reset had no memory limit](bugs/unread-streams-direct-memory.md)
- [Unreadable changes stopped a range's flushes or compactions for good](bugs/unreadable-changes-stop-flushes.md)
- [A replica with an unreadable sector was not replaced on three DataNodes](bugs/unreadable-replica-stays.md)
- [One JournalNode's unresolvable name stopped both NameNodes](bugs/unresolved-journalnode.md)
- [A log that could not be sealed blocked every restore and change of a table](bugs/unsealed-log-blocks-table-changes.md)
- [A ping that was never sent confirmed a collector](bugs/unsent-ping-confirms-collector.md)
- [Several steps of recovery and flush trusted their input, or had no bound](bugs/unverified-recovery-steps.md)
- [A cluster of 97f906be with `log.use-segments` did not start after the upgrade](bugs/upgrade-refuses-use-segments.md)
- [After one large append, a range refused new writes whose tokens were within the window](bugs/valid-token-refused.md)
- [The verdict alternated between `down` and `critical` during one outage](bugs/verdict-flaps-between-elections.md)
- [Verdict queries kept a cluster from returning after a power loss](bugs/verdict-queries-saturate-coordinator.md)
- [`replication verify` succeeded with undecided rows](bugs/verify-succeeds-with-undecided-rows.md)
- [`replication verify` reported lagging rows as different](bugs/verify-trusts-clocks.md)
- [Cluster version 5 had two meanings](bugs/version-5-had-two-meanings.md)
- [Conditional writes that waited for a flush made a server refuse reads](bugs/waiting-writes-refuse-reads.md)
- [The recovery warm-up exhausted the heap after plain writes of rows with long keys](bugs/warm-up-heap-exhaustion.md)
- [Prometheus got no answer for one series of a wide row](bugs/wide-metrics-row-fails-read.md)
- [A write got its error well before its deadline](bugs/write-fails-before-deadline.md)
- [A write that `FroeClient.close` had failed could erase a later write](bugs/write-follows-client-close.md)
- [A write of one of Google's clients can follow its own retry by less than a second](bugs/write-follows-closed-connection.md)
- [Writes were lost after a NameNode had accepted an old disk](bugs/writers-outlive-namenode-restore.md)
- [A server with a wrong clock failed every write that it forwarded](bugs/wrong-clock-forwarder-stays-ready.md)
- [Commands exited with 0 although they failed or changed nothing](bugs/wrong-exit-codes.md)
