# Compaction of data that expires

## Problem

With a max-age, size tiers and full compactions wrote 4.2 bytes for each flushed byte and peaked at 1.55 times the live size. Samples that never change were rewritten each time a third of the range had expired.

## Candidates

`CompactionAmplificationTest`, six retention periods. Each cell is bytes written per flushed byte, peak file bytes per live byte, and mean files.

| policy | 30 flushes per period | 100 | 200 | 500 |
|---|---|---|---|---|
| size tiers, with whole-file drops (`time-windows=0`) | 3.19, 1.67, 5.0 | 4.25, 1.50, 5.7 | 3.73, 1.49, 7.7 | 5.29, 1.62, 7.3 |
| 4 windows | 1.99, 1.28, 8.2 | 2.01, 1.16, 13.8 | 3.00, 1.25, 10.3 | 3.00, 1.25, 14.1 |
| **7 windows** | **1.99, 1.17, 9.0** | **2.00, 1.15, 14.7** | **2.02, 1.07, 20.1** | **2.91, 1.13, 14.9** |
| 14 windows | 2.00, 1.11, 12.0 | 2.01, 1.08, 17.0 | 2.01, 1.07, 21.3 | 2.93, 1.07, 19.2 |
| 7 windows, always tiers of 8 in the open one (`max-files=8`) | 1.99, 1.17, 9.0 | 2.54, 1.15, 10.9 | 2.86, 1.14, 11.5 | 3.63, 1.14, 12.2 |

## Choice

Of these, seven windows has the fewest files that meets both targets, 2.2 and 1.2, up to 200 flushes. One rewrite of N flushes needs about sqrt(2N) files on average, so at 500 flushes it would take 32; a second rewrite is cheaper than that. Size tiers stay as a setting: they win for scans without a timestamp filter, which seek in every file.

Windows follow flush times, not cell timestamps. Flush times ascend with the files, so late samples and wrong device clocks cannot fragment them, and a bulk load falls into one window. The width comes from the measured lifetime of the median byte, so it also fits tables that use a timestamp as an expiry time.

## Wrong guesses

- *Only a compaction of all files may drop cells* ([compaction-policy.md](compaction-policy.md)). Any prefix of the history may. It cannot use the current time for an intersection rule, because a delete in a newer file may have saved the cell; it removes by age only what would be removed as the newest version.
- *An expired file can always be dropped.* If it overwrote a cell of an older file, an owner whose clock is a few seconds behind would show the old value. No older file may have such a timestamp.
- *Adjacent files are a contiguous part of the history.* Not after a spilled replay or a merge of ranges, where one file can even appear twice. Files record their first sequence, and every selection grows to true boundaries.
- *Removed bytes measure overwrites.* They also count expiry and better compression of merged files, and either would cause full compactions forever. The ratio now counts unexpired cells. Windows are never merged with each other, so each merge also samples 32 cells of the range.

## Evidence

`ExpiryModelTest` compares a range with the reference model under late samples, deletes, sums, rule changes, crashes, splits and merges; 300 seeds passed once. Of two planted faults it found a read that skipped newer files under a version limit. Its 20 default seeds missed a prefix compaction at the current time, which now has a test of its own.

On a cluster of two servers with a 30 s max-age and a flush every 0.4 s, 297 reads of random time ranges returned the expected number of cells over four periods and a split. `SampleRowKeys`, called every 11 s, reported 1.04 to 1.21 times the bytes of the live values.

An unrelated finding: with `compaction.max-files=8`, equal to `compaction.min-files`, size tiers write 44 bytes for each flushed byte. With the defaults it is 4.1 after 600 flushes and 6.3 after 4,200.

## Not built

A full compaction writes one file, and the windows form again over one retention period. Writing one file for each window would avoid that, but needs several open writers within the memory plan, and files that overlap in sequence. A table that drops rows or deletes cells every week therefore gains little.

## One rewrite at 500 flushes

The first policy rewrote twice above about 280 flushes in a period, and so missed 2.2. A busy range now closes a window at sqrt(2N) flushes.

| 500 flushes per period | write | space | files |
|---|---|---|---|
| tiers of 8 within seven windows | 2.91 | 1.13 | 14.9 |
| **windows of 32 flushes** | **2.02** | **1.06** | **31.1** |

This is a real trade-off, and `compaction.max-files` chooses: the single rewrite applies up to about 3 times its square, 750 flushes by default. At 1,000 it would need 45 files on average and 67 at the peak, against a write throttle at 100; the policy takes 2.93 and 19 files there. [Lazy seeks](dashboard-reads.md) make the additional files cheaper for short scans.

Ten windows gave 1.11 to 1.14 for the space, with up to two more files. Seven stayed, because real processes met 1.2 with them.

## The limit of files

With `compaction.max-files=8`, the rule "merge the smallest eight adjacent files" rewrote nearly the whole range at every eighth flush. A model of size tiers with equal flushes gave these bytes written for each flushed byte, after 600 and 4,200 flushes:

| over the limit, merge | limit 4 | 8 | 16 |
|---|---|---|---|
| the smallest eight | 76; 526 | 43; 300 | 4.0; 6.1 |
| the fewest bytes for each removed file | 24; 187 | 5.1; 17 | the same |
| **the largest total relative to its largest file** | **8.0; 15** | **4.4; 6.6** | the same |

The real range then measured 4.40 for the limit of 8.

A bug found on the way: with a limit at or above `compaction.throttle-files`, a range could reach the throttle with no merge due. Windows close by flush times, and a throttled server flushes nothing, so it would refuse writes until files expired. The limit is now at most 70% of the throttle.
