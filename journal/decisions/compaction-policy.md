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
