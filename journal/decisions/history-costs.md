# Costs that grew with a row's history

## Problem

Four reads of release 0.1.0 cost far more than their result: 12 to 25 s for a column with 50,000 time-range deletes under a max-versions rule, 14 s for a scan after 10,000 prefix drops, 300 ms for a sum of 4 million inputs, and an error for a filter that selected 10 of 5 million columns.

Reading the same code at 1 and 10 times the size found six more of the kind:

- Each point read walked all range edits of all sources.
- Each `DropRowRange` copied the memtable's list of range edits, under the range's lock.
- One time-range delete or rule change in a max-versions column made a read collect every overwrite of every version.
- Edits after the read point were passed one by one.
- Each column searched all logged rule changes for each change of its family.
- `CheckAndMutateRow` read the whole row although one cell decides it.

## Aggregates

| option | why not |
|---|---|
| Update the input in place | Readers take no lock, and may have an earlier read point |
| Cache totals on the read side | The first read stays slow |
| Flush and compact when a cell gets hot | Bounds nothing within a memtable, and rewrites the range |
| Skip-list totals over 2^k inputs | Needs no knowledge of deletes, but costs up to 20 seeks for each read |
| **Store each input as the running total, with the sequence at which the total starts** | chosen |

A delete in the cell's scope, a range edit or a new epoch ends a total. No event can then lie inside one, so a reader never needs the single inputs. It costs 80 bytes for each distinct aggregate cell in a memtable.

Wrong guess: *any partial compaction may combine inputs.* A spilled replay is an arbitrary subset of the edits, so a delete between two inputs may lie in another file. Only contiguous sources are combined.

## Deletes under a version limit

Each event lets a number of versions survive, and that number changes at only a few timestamps. A segment tree over the events, in sequence order, holds what remains of each number. A version finds the first exhausted event after its write and decrements those before it, both in logarithmic time.

## Range edits

Each source keeps its drops as sorted, disjoint intervals. A memtable keeps a logarithmic number of such batches. Merging two of equal size at once would put the newest drop, which may be after the read point, into a large batch; so batches merge only when there are three.

## Filters

Pushing more filter types into the read hints would have fixed the two reported shapes and not interleaves, value filters or conditions. The filter now receives the row in batches, and only its output counts against the limits. A condition needs its predicate's result first: buffering the row would bring the limit back, so the row is read again.

## Evidence

`ReadCostTest` and `WideRowFilterTest` count steps. `RowResolverPropertyTest` writes through the running totals and compacts contiguous files.

On a cluster of two servers, on a shared machine under load:

| read | before | after | control |
|---|---|---|---|
| 50,000 time-range deletes | 12 to 25 s | 159 ms | 136 ms without a rule |
| scan after up to 8,000 prefix drops | 14 s after 10,000 | 206 ms | 245 ms without drops |
| sum, after each million of 10 million inputs | 300 ms at 4 million | 1.5 to 3.2 ms | 1.8 to 2.6 times a cell with one input |
| 10 of 5 million columns, by regular expression | an error | 2.2 to 6.2 s | |
| the same, by an offset of 5 or 4.5 million and a limit | an error | 11 ms, 1.2 s | |

Still linear in the history: a column's time-range deletes until a compaction of the oldest files, and replayed aggregate inputs until the first flush.
