# Change files and commit-time positions

A change stream needs every edit, in order, for days. A flush discards deleted cells and combines aggregate inputs, and a log interleaves hundreds of ranges, so neither can serve it. [The design](../../docs/internals/change-streams.md) had three choices. Only the chosen options were built; the others' costs are reasoned.

## Positions

| Option | Outcome |
|---|---|
| Epoch and counter | The first plan. After a merge it returns one parent's whole epoch before the other's, so a start time, an end time and a watermark each need state for every parent. It also cannot name one row of a drop |
| Commit time and row key | Chosen. One value holds for any key interval. The time must be the same on every owner, although an early write cannot know its predecessor's, so it is derived: the stored time, or the predecessor's plus 1 µs |

The model rejects two simplifications: moving an idle position to the watermark, and ending the gap of a loss at the new owner's clock.

Writes first waited for the cluster's time, so that no commit time could be far wrong. Seed 7156 of the simulation showed that this breaks P4: after a power loss with two wrong clocks among four, the table took no write until an operator acted. They now use the owner's clock, and only the retention waits.

## Recovered changes

| Option | Cost |
|---|---|
| Standbys keep the records beside their runs | Disk and CPU all the time, and separate paths for cold and spilled replays |
| Rebuild records from the runs | An external sort. Runs lack the commit times |
| Fetch the log's pieces again after the heal | Chosen: one path for every recovery. Readers and the first flush wait for a split of the whole log |

That wait is [far above](../measurements/figures-development.md#cost-of-a-change-stream) the 5 s that a replica may lag through a crash, at least where three cores run the whole cluster. It is bounded by the survivors' CPU, like a cold heal. A reader that was caught up needs only the end of the log, but the final commit times there depend on the edits before it.

| How the new owner learns those times | Outcome |
|---|---|
| From the fetched end itself | Fails for a range without an edit there, and cannot show that the reader's position follows the last edit before it |
| Standbys keep each run's last time, and recent spools | Another format, and nothing for a cold heal |
| The reader's position names an edit and its time | Chosen. It holds for warm and cold heals, a range without a reader costs nothing, and one whose reader has its last edit needs no fetch |

In the simulation such a reader continues before the whole recovery has started its first fetch. The first flush, and readers that are new or far behind, still wait for the whole log.

The fetch first started 250 ms after a range opened. That was too early: another survivor opened its ranges up to 0.4 s later, on the same cores. It now waits 1 s.

## Dropped rows

| Option | Cost |
|---|---|
| List the rows in the drop's flush | The flush waits for a scan of the range, so dropping a large table would fill the log and stop writes |
| Keep the SSTables until the retention ends | Each drop causes a full compaction, so each would keep a copy of the range |
| Flush with the deleted cells, and list the rows before the next compaction | Chosen. Only readers of the dropped keys and that compaction wait |

## Unreadable changes

An unreadable log after a warm heal, or a drop whose rows cannot be listed, used to hold up the range's flush or compaction until an operator acted, and so in the end the server's writes. Keeping such a log only for its changes would need a second kind of pending log in the catalog. Instead, both become a gap after 10 minutes in which the file store otherwise works. No row is lost, and a reader recovers from the error by a scan. Waiting for an operator instead was considered again, and rejected. While the log is unreadable, the range's recovered rows exist only on a standby's scratch disk, so the flush is what makes them durable again. A wait would risk those rows to save a replica its new copy. The timeout is a judgment: long enough for a DataNode's restart, and not measured against the time in which a loaded server reaches its log limit.

## Block size

Blocks first had 64 KB on every heap. On a small one, such a block exceeded a read thread's buffer, so each page reserved memory and was paced as costly work. In 2% of the simulation's seeds with a stream, readers then did not catch up. Blocks now follow the memory plan.

## CPU

Compression takes 0.8 to 0.9 µs of each write, the copy under the range's lock about 0.3 µs, and the flush 0.2 µs. Most of the rest is the DataNodes' and the NameNode's work for a second file in each flush. Compressing a block when it is full, and not in the flush, costs nothing more and keeps the tail small.

## Expiry and merges

| Condition | The owner commits |
|---|---|
| A file's last flush is older than the retention, by the [retention time](../../docs/internals/ranges.md#all-clocks-jump-ahead) | Its removal. The gap that it leaves replaces the older expiries of its keys |
| A file was flushed without the cluster's time, and there is one now | A copy, whose retention starts then |
| Over `change-stream.max-files` (16) files are under 128 MB | A merge of the consecutive ones whose total is the largest multiple of the largest one |

A merged file spans at most a quarter of the retention, unless the range has twice as many files as it should. Changes stay on disk that much longer than the retention, and are readable until their file is removed. A removed file is deleted at once; a read that had it open starts its page again.
