# Replication to a second site

The loss of a site cost everything since the last exported backup. The [change stream](change-files.md) already ordered each row's edits, so the open questions were where a replica keeps its position, how it starts, and how two catalogs agree on one primary. [The internals](../../docs/internals/replication.md) describe the result. Only the chosen options were built, so the others have no figures.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who keeps the position | The replica's range, in each log record and each flush | Idempotency tokens expire after 15 minutes. A position at the primary repeats a page after a crash, and so counts an aggregate twice |
| How it survives a replay | In the token table, which replays and standby runs already merge in any order | One record for each page: a crash keeps a prefix of a page |
| The copy | Pages of rows, each with the position of its own snapshot | A backup's files are much smaller, but pin the stream's retention for the whole copy, and carry the primary's epochs |
| Waiting for changes | A poll every 200 ms | A long poll returns with the first change, so a busy range would send a request for each round trip. The target for the lag is 1 s |
| GC rules and dropped families | A barrier for the whole table | Applying them on arrival. After a rule was tightened early, a compaction removes the version that a later delete uncovers at the primary |
| Failback | Replace the rows that have unreplicated writes | Copying their ranges again: telemetry writes to every range, so that is a full copy |
| Unreplicated writes | An ordinary table | The stream itself expires after a day |
| Roles | Conditional steps on the other site's descriptor | Commands that set a state: a delayed abort resumes a primary whose replica is being promoted (`RESUME_ON_ANY_TABLE`) |

## Figures

Both clusters and the load shared four cores of an overloaded VM, with a round trip of 80 ms. That is not half of an idle machine's peak.

One run of `bin/froe bench replication --servers 2 --datanodes 3 --ranges 24 --rate 10000 --outage 30s --warm-up 15s --duration 15s --memory 1GB`, with the replication of `34d3b36e`. Both sites had all 1.6 million writes.

| Measure | Result | Target |
|---|---|---|
| Lag, p99 | 0.25 s | 1 s |
| Highest lag through a crash at the primary; at the replica | 0.98 s; 0.96 s | 5 s |
| Pause of writes in a planned switch | 0.83 s | 2 s |
| Forced switch | 0.49 s | 10 s |
| Catch-up after 30 s without the link | 9.9 times the write rate | 3, after 5 minutes |
| Return of a primary with 36,718 unreplicated writes | 5.6 s | |

The primary's CPU, with `--steady-only --rate 20000 --warm-up 30s --duration 20s --memory 2GB`, alternately:

| | CPU seconds per million writes, all processes | Its servers without their compiler threads, in 8 s |
|---|---|---|
| Without a replica | 40.3, 42.5 | 2.2 s, 2.2 s |
| With one | 46.3, 54.3, 53.9 | 2.7 s, 2.9 s, 3.3 s |

That adds 12% to 31% to the mean, and 22% to 49% to the servers' own work, so **the target of 25% is missed** in two of three runs. The JIT compiler still took about 40% of the servers' time in these runs. Of the rest, network threads added most, which read and compress the small pages; the pool for large pages and the compression of the stream's tail added 0.11 to 0.16 s each. The primary compresses each record twice, for its tail and for the link. Sending the tail's blocks as they are would remove one of these.

At 40,000 writes/s, and with a profiler, the four cores were saturated: the lag's p99 was 7.9 s.

## Five minutes without the link

One run of `bin/froe bench replication --servers 3 --datanodes 3 --ranges 24 --rate 10000 --memory 1GB --warm-up 15s --duration 20s` on `f350ce6b`, with the default settings and compilers. Both sites and the load saturated three cores of a VM whose load average was 200 to 320. Both sites had all 8.3 million writes.

| Measure | Result | Target |
|---|---|---|
| Catch-up | 50 s, 7.0 times the write rate | 3 times |
| Lag, p99 | **1.27 s** | 1 s |
| Through a crash at the primary; at the replica | 2.0 s; 3.1 s | 5 s |
| After that server's restart, at the primary; at the replica | 1.1 s; 5.6 s | |
| Longest write after the restart at the primary; at the replica | 6.4 s; 1.0 s | |
| Pause of a planned switch, directly after the catch-up | **4.7 s** | 2 s |
| Forced switch | 0.25 s | 10 s |
| From the start of the copy of 148,000 rows until a lag under 1 s | 151 s | |

## Missed targets

| Target | Attempt | Bound |
|---|---|---|
| The primary's CPU, 25% more: 10%, 30% and 30% on 32 cores | A `replication.poll-interval` of 600 ms, for a third of the pages. It showed no gain, and used up the lag's target (below) | A [stream without a reader](../measurements/figures-development.md#cost-of-a-change-stream) already added 15%, and 40% in a disturbed run. Sending the tail's compressed blocks would save one compression, about 0.85 of the added 4.9 µs for each write. That is not built |
| Half of HBase's CPU: 0.68 | The same | Without any replica, the primary took 39.0 CPU s per million writes, which is 0.65 of HBase's 59.9 with one. Only a cheaper write path can meet this target |
| No added heal time: 0.6 s more | The [recovery of the changes](change-files.md#recovered-changes) starts after the heal, and a reader that was caught up fetches only the log's end | The protocol adds no wait. In virtual time, the longest write through a crash took 234, 233 and 234 ms with a replica, and 236, 233 and 231 ms without. On real processes the second site shared the primary's cores, and the baseline had none |
| Lag through a crash, 5 s: 6.3 and 9.4 s in two early runs | The benchmark no longer overlaps a crash with the moves after a restart | 1.2 s in virtual time. Both later runs met the target |

The poll interval was compared with the command above and `--steady-only --warm-up 6s --duration 15s --set jvm.options=-XX:TieredStopAtLevel=1`, alternately:

| | The primary's CPU s per million writes | Lag p99, s |
|---|---|---|
| No replica | 125, 118 | |
| 200 ms | 113, 100, 94 | 0.78, 0.50, 0.39 |
| 600 ms | 101, 100 | 1.16, 0.86 |

The baseline cost more than either, so at this rate the noise exceeds the cost of replication. The default stays.

### The pause after a restart

The write of 6.4 s above, like the two of 3.0 s in [earlier runs](replica-verification-across-sites.md#the-benchmarks-link), came in the phase in which the balancer moves ranges to a restarted server. The flushes of each close took 2.7 to 8.7 s on the saturated cores. A close holds writes for its last flush, with a timeout that grows to twice a flush's duration, and with a stream each flush writes a second file. That is the likely cause, but the logs do not have the time for which writes were held.

One site alone on the same cores paused for 0.83 and 0.33 s. In virtual time, six runs with such moves and a crash at the replica had no write over 3 ms after the heal, so no timeout of the protocol takes part there.

## Wrong guesses

- Followers first polled for the memory of their pages. With a budget of a few pages, some starved for 25 s, so requests now queue.
- The drop of a family first applied on arrival, because the final rows are the same. A lagging replica then showed a row that the primary never had.
- The first model delivered each site's descriptors in order, and so found no fault in a primary that resumes on an outdated one.

## When a rejoin copies all rows

Both steps are idempotent, so only their end is recorded. All rows are copied again, after step 1, in these cases:

- The new primary lacks a change of families or GC rules, or has accepted a loss.
- The new primary has replaced a rule with a max-age, by which the former one may have discarded cells.
- A generation was skipped.
- Either stream has a gap. Only the keys of that follower are then copied.

The descriptor that demotes a primary may be outdated, so a later one can restart the rejoin for a loss or a max-age. The rejoin ends only with a descriptor that the new primary returned after all rows were complete.

A follower looks for a gap in its own stream before step 3. With one, it records the gap, reads the new primary's rows, and saves each own cell that they lack, under the cell's fingerprint. It does the same if the new primary has accepted a loss, because that site's progress may be ahead of its rows. Until the table is `STREAMING`, its changes do not expire, and it keeps the families that the new primary lacks, as `NAME#ID` if their name is taken.

A primary that accepts a loss while it is `DRAINING` takes these steps also after a planned switch, and so finds that gap.
