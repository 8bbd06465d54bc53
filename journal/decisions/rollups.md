# Rollups

## Problem

Writers that keep summaries with `AddToCell` lose most of their ingest rate, have only integers, and count a repeated sample twice. A summary that is derived from the stored cells has none of these faults, if no old computation can replace a newer one, and no change is missed.

## Who computes

Only the last option was built. The others were reasoned about.

| Option | Outcome |
|---|---|
| One worker for each rollup, as a client | One server does all the merging and writing |
| The owner of each source range, with blind writes | A paused former owner writes an old summary over a new one. Each range of a site computes the whole site |
| The same, with a version in each row and a conditional write | The first plan. It cannot protect an absent row: a sample is added and deleted, the new owner has nothing to write, and the former one then creates the summary |
| The owner of each range of the rollup, with local edits | Chosen. The log's fence orders all writes, so they are blind and batched. The source's owners still read the stream and scan the cells |

The checkpoint is an ordinary remote write, but needs the read lease first, as the model confirms: a former owner that has nothing to write would otherwise save a position that its successor's pending write does not reflect.

## What is remembered

| Option | Outcome |
|---|---|
| A durable mark for each series and interval | As many writes as the client's own summaries, for short intervals |
| Marks in memory, and a position before the oldest open one | One sample of next week stops the position beyond the stream's retention |
| Compute each interval for all keys when it ends, and mark only later changes | Chosen. A checkpoint is a position and a time. An idle table costs one empty scan for each interval |

## Wrong guesses

- The start of a time-range delete was read in the wrong byte order, so its summaries stayed. 11 of the first 100 seeds of `simulate --rollups` failed on that, before the feature was committed.
- One query that guards each value seemed cheap enough. It kept the engine on its row-at-a-time path. With it, summaries were current 5.7 and 6.8 s after their interval, and one round took 78 µs for each write against 51 without a rollup. On primitive arrays, the delay is 4.6 to 5.1 s. The two did not run alternately, and the machine's other load differed.
- The benchmark first subtracted the CPU time of an idle turn. Deferred sorts and compilations made that turn longer than the loaded ones. It then charged the deferred flushes and the idle rollup to other turns, and showed +5% on average. Each turn now has new tables, and ends with their flush.

## The delay of a busy hour

A rollup's table is small, so it keeps one range while its source splits, and one thread read the whole hour. A shard whose chunk takes a second now divides at the source's range bounds. A round also starts exactly when an interval is due, and a rollup of a rollup waits 7 s instead of 10, which alone had missed the goal.

A program loaded a sample of ten doubles for each second and each of 1,000 devices, in four ranges. It created a rollup of one range, with an interval of about an hour that ended soon, and polled until the counts were complete. Two servers of 2 GB shared three cores of an overloaded VM, and were restarted for each run. The builds alternated.

| From the end of an interval with 35 to 37 million values | Runs |
|---|---|
| One shard | 11.8, 12.2, 13.8 s |
| Divided into four, by `3eb2f9ef` | 9.1, 12.4, 8.0 s |
| Through a rollup of about a minute, with that commit | 9.0 s, once |

The two changes were not measured apart; the exact start can gain at most 1 s. Keeping partial summaries of the open interval in memory was rejected without a trial: it needs finer marks and memory for each series, and a chain does the same durably.

## Bounds

| Goal | Bound |
|---|---|
| 15% more CPU | Missed. In three rounds, a write took 132, 78 and 63 µs on a plain table; 105, 77 and 69 with a change stream; and 103, 92 and 85 with a rollup. The first round is not warm. The rollup adds 16 µs to the stream in both others, for ten values: it decodes each change for its marks, and reads each value again, from memory at this interval of 30 s. With a plain write of 63 µs, the goal allows 9 µs for both, of which the stream took 6. Marks from the write path, without change files, would remove the stream and the decoding; that was not built. The attempts were the query on primitive arrays, one mark for all punctual writes, and one poll a second |
| Current after 10 s | 4 s are the grace. The rest is one scan of the interval, at about 4.5 million values a second in one shard under the conditions above, and 4 to 9 million in four on three cores. So the goal holds up to about 25 million values for each shard that has a core. Beyond that it needs a chain, whose delay is 7 s and the scan of the fine summaries |
| A year in 10 ms | Met for one family of one metric, 8,760 cells, in 5.4 ms. The time is about 0.5 µs for each cell, with the client's building of rows, so all six families take 24.7 ms. One cell for all six values would meet it, but SQL and Google's clients could then not select or decode them as plain numbers; that was not built |

## Marks and chunks

The source's owner reduces each page of changes to distinct marks. A change that is committed before its interval has been over for 2 s, or 5 s in a rollup, gives one mark for all keys of the page, so punctual writes cause almost no traffic.

A *chunk* is the query's pages up to 4 MB of groups or one second, and then up to the end of a prefix. The query runs on primitive arrays; if it fails at a value of another length or at an overflow, or meets a summary with a wide sum, the chunk is repeated with a form that guards each value. The shard merges the pages, deletes the stored summaries that the result lacks, and writes the result. If a chunk needs over half of the `queries` budget, or a row exceeds its owner's `large-rows`, the shard divides the span of time. If one interval is still too large, it reads that repeatedly, and each time keeps the next rows of summaries that fit a quarter of the budget. One shard of a server at a time may use over an eighth of it, and the others queue. Marks are charged to `queries` too, and the reader pauses at a 64th of it.

## Expired sources in detail

A rollup of a rollup starts after the samples that expire in the first 12 hours of the finer one, or in a tenth of their max-age if that is less. If the finer one skips an interval, because it lags by the whole max-age, the coarser interval gets no summary either. A finer one that has lost its checkpoints counts all expired intervals as skipped, and the coarser one keeps the summaries that it has of them.

A rollup knows each earlier max-age of its source, also one inside a union or an intersection, and one of a replica's primary. It summarizes what is stored if a version limit has removed samples before its creation, or if a program copied them from a table in which some had expired.
