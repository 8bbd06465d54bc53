# Reading change streams

## Problem

A reader must follow all ranges of a table through splits, merges and recoveries, with one position, in bounded memory, and within 100 ms of an acknowledgment. Google's client needs the same for one partition, from any server.

## Decisions

The rejected options were reasoned about, and not built or measured.

| Question | Choice | Rejected |
|---|---|---|
| Transport | A page of changes is a kind of scan, with a long poll. It gets routing, retries, the read lease, roles and admission from scans | A push stream from each owner needs its own flow control, resumption and eviction |
| Long polls | Each has a call of its own | On the shared read stream, idle ranges would take its 256 slots |
| Busy ranges | At most one poll in 20 ms | One response for each log sync |
| Merges, in `froe-client` | The cursor that is ahead waits, while the other reads exactly up to its position. They then join | Independent cursors of a busy range rarely have equal positions, so a position would grow with each split |
| Merges, in the Bigtable API | The partitions stay. A reader may join them | After a `CloseStream` that names the merged range, a reader waits for the other parent's token. That never comes if the range splits again first, or if the other call's server has older routes |
| `DeleteFromRow`, which Google's Java client cannot parse | The owner replaces it by the deletion of each family | A forwarding server may not know the newest family |
| A call without a start | An immediate heartbeat | Google's client would retry without a token, and start at a later present |

## Wrong guesses

The simulation found each of these.

- The owner reserved the worst case for a change's decoded mutations, 100 times its stored size. On a small heap, readers then got about ten pages a second, and never caught up. It now decodes one mutation at a time.
- A page of `api.page-size` can exceed what one read may reserve on a small heap. The reader then failed permanently. A page and the windows of its change file now fit a thread's buffer, and so are not paced as costly work either.
- Readers were refused while memtables filled the pool, without causing a flush. They now reserve their memory, which does.

## Measurement

[The journal](../measurements/figures-development.md#change-streams-before-4fca32fc) has the one run. Its delays are near the poll interval of 20 ms.

## Limits

A reader sends one request for each idle range in each interval of its watermark: 1 s by default and for rollups, 2.5 s for Google's client, and 10 s for `froe changes`. One poll for all ranges of a server would remove the rest of that cost for tables of many thousands of ranges, and is not built.

## Anchors

A reader near the end of the log does not wait for that. Its position has an *anchor*: the epoch, the counter and the final commit time of an edit before it, from which all later times follow. If that edit is the last one that the replay found, the reader continues with the tail at once. Otherwise the owner fetches the last sixteenth of a `split.task-size` of the log. While its counters do not reach back to the anchor, it fetches four times as much, up to three times. It keeps those edits in the `prefetched-pages` budget. The anchor must be in the last epoch that has edits.
