# Compaction policy

## Problem

Only a compaction of all of a range's files may drop cells (I7), so leveled compaction frees nothing that a tiered one does not, and rewrites more. The question is when to merge some files (fewer files per read) and when to rewrite all (less disk).

## Measurement

`CompactionAmplificationTest` (`mvn -Pfull`) runs a real range in the simulation: 600 flushes of 200 rows. With a max-age rule, and with one version of 20,000 rows, the live data equals 100 flushes. *Write* is file bytes written per flushed byte, *space* is the peak of file bytes per live byte in the second half, *files* is the mean count.

| min-files | garbage fraction | keep all: write, files | max-age: write, space | one version: write, space |
|---|---|---|---|---|
| 4 | 0.25 | 7.02, 4.7 | 5.96, 1.39 | 5.59, 1.37 |
| 6 | 0.25 | 4.83, 6.1 | 5.12, 1.39 | 4.74, 1.37 |
| 8 | 0.25 | 4.13, 7.0 | 5.17, 1.39 | 4.60, 1.37 |
| 10 | 0.25 | 3.78, 8.6 | 4.47, 1.39 | 4.04, 1.37 |
| 6 | 0.33 | 4.83, 6.1 | 4.50, 1.55 | 4.26, 1.53 |
| 6 | 0.5 | 4.83, 6.1 | 4.06, 2.07 | 3.95, 2.32 |
| 6 | size tiers only | 4.83, 6.1 | 4.28, 4.63 | 3.89, 2.64 |
| **8** | **0.33** | **4.13, 7.0** | **4.22, 1.55** | **3.96, 1.59** |

## Choice

Size tiers of 8 files, and a full compaction at an estimated third of garbage. Against tiers alone, that writes about the same and needs a third of the disk under a max-age rule.

## Wrong guesses

- The first policy estimated garbage from expiry times and tombstones only. Overwrites leave neither, and the one-version table peaked at 2.64 times its live size with 6 files per tier, and 4.94 with 10.
- The usual remedy, a full compaction whenever the newer files reach a fixed share of the oldest, would also rewrite append-only tables, which have nothing to free. Instead each full compaction records the bytes that it removed per new byte, and the policy assumes that this ratio continues. That alone took the one-version table from 2.64 to 1.37 (6 files, 0.25) for 22% more writing, and left the append-only table unchanged. A table that changes from appends to overwrites is misjudged until its next full compaction.

## All triggers

| ranges | trigger | compaction |
|---|---|---|
| all | all entries of a file are expired cells, and no older file has such timestamps | the file is dropped unread |
| all | dropped rows, a dropped family or a changed GC rule | full |
| all | an estimated `compaction.garbage-fraction` of the bytes is deleted or overwritten; with size tiers, expired bytes count too | full |
| all | more than `compaction.max-files` files; with time windows, three times that and two for each window; always at 70% of `compaction.throttle-files` | the adjacent files whose total is the largest multiple of the largest one |
| all | a file has an older format, and the range is idle or the file is `compaction.max-interval` old | that file; those of release 0.1.0 together |
| time windows | a window ends; or, with N flushes in a retention period, it has both `compaction.max-files` and √(2N) similar files | its files |
| time windows | N is over about 3 × `compaction.max-files`² (750), and the window has `compaction.max-files` similar files | those files, which are later merged a second time |
| time windows | the oldest files have mostly expired but cannot be dropped, or `compaction.garbage-fraction` of the range has expired | the oldest files |
| time windows | a delete is `compaction.max-interval` old; or a file is, and may hold expired cells of a max-age that is shorter than the retention period | full |
| size tiers | the newest `compaction.min-files` or more files are of similar size | those files |
| size tiers | no write for `compaction.idle-delay` | full, if that fraction of the bytes may be overwritten or a file is shared with another range |
| size tiers | the oldest file is `compaction.max-interval` old, and any data may be removable | full |

## Amplification by workload

A range is rewritten for its garbage at most once per `compaction.min-interval`. The estimates come from statistics in the catalog, so an idle range, once flushed, reads no file until it has space to free. Each merge of a window looks up 32 cells of the range to measure overwrites. A replaced file is deleted after its last reader ends.

| table | flushes per period | bytes written per flushed byte | peak file bytes per live byte | mean files | the three with `compaction.time-windows=0` |
|---|---|---|---|---|---|
| max-age | 30 | 1.99 | 1.17 | 9.0 | 3.19, 1.67, 5.0 |
| max-age | 100 | 2.00 | 1.15 | 14.7 | 4.25, 1.50, 5.7 |
| max-age | 200 | 2.02 | 1.10 | 19.6 | 3.73, 1.49, 7.7 |
| max-age | 500 | 2.02 | 1.06 | 31.1 | 5.29, 1.62, 7.3 |
| max-age | 1,000 | 2.93 | 1.11 | 19.4 | |
| max-age, 5% late samples | 100 | 2.01 | 1.19 | 15.7 | 4.23, 1.66, 5.9 |
| max-age, 0.5% deletes | 100 | 2.00 | 1.15 | 14.7 | 4.24, 1.68, 5.8 |
| max-age, 10% counters that never expire | 100 | 2.06 | 1.14 | 15.6 | 4.29, 1.64, 5.9 |
| max-age and one version, overwrites | 100 | 2.89 | 1.69 | 3.1 | 2.88, 1.69, 3.1 |
| one version, overwrites | 100 | 3.93 | 1.54 | 5.8 | the same |
| append-only | 100 | 4.13 | 1.00 | 7.4 | the same |

These are byte counts over six retention periods in the simulation, with 96-byte random values, before replication and between compactions, from `mvn -Pfull -pl froe-storage -am test -Dtest=CompactionAmplificationTest -Dsurefire.failIfNoSpecifiedTests=false`.
