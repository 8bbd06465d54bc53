# Memtable index

## Problem

A server holds 42 million entries in 200 memtables, and consecutive writes go to different ones, so nearly every access misses the CPU cache. The heap must hold few objects, and an idle range must cost almost nothing.

## Options

`MemtableBenchmark`: 200 memtables, 7 million telemetry entries of 144 bytes, one thread, CPU nanoseconds per operation, which include generating the entry. One run each, all at once on an otherwise idle 32-core VM.

| design | add | seek | scan, per entry | heap bytes per entry |
|---|---|---|---|---|
| `ConcurrentSkipListSet` of arrays | 4,018 | 4,086 | 66 | 198 |
| skip list inside the arena | 3,614 | 4,613 | 131 | 152 |
| sorted runs of (16-byte key head, address), merged 8 to 1 | 345 | 2,451 | 123 | 174 |
| **B+-tree with unsorted leaf tails and a 32-entry buffer** | 679 | 3,436 | 57 | 161 |
| sorted runs, keys with a shared prefix of 40 bytes | 1,441 | 9,389 | 238 | 213 |
| **B+-tree, the same keys** | 936 | 4,343 | 99 | 198 |

With 42 million entries in a 12 GB G1 heap (pre-touched, pause goal 100 ms), the tree took 860 ns per add and 155 bytes per entry. Its 20 young collections took 569 ms in all, and the longest 42 ms.

The skip lists are in commit d36c653, and were removed in cb29558.

## Choice

The tree. Sorted runs add twice as fast when keys differ early, but that saves 0.3 µs of the 20 µs that a write may cost. They are slower with long prefixes and in flushes, need 8% more heap, and a merge of the largest run would hold the range's lock for a time that grows with the memtable. They remain a single-threaded prototype in the benchmark, and are not a switch in the product.

## Wrong guesses

- *The tree would add in under 500 ns.* Cache misses cost more on this VM than assumed; a quarter of an add is loading a leaf's entries to sort them.
- *Prefetching would hide them.* Touching each branch and leaf of a batch first, and the next seven probes of each binary search, changed nothing beyond noise (add 890 to 932 ns, cached file read 5,278 to 5,822 ns, on a loaded machine). It was not kept.
- *Pauses of 100 ms came from copying chunks.* They were page faults on untouched heap: 19 pauses took 2,253 ms, and 15 took 148 ms with `AlwaysPreTouch`.

A seek for a row that is only in files was 12 to 16% of a server's CPU in point reads. The spare 14 bits of each address now hold a hash of the row, which rules out over 98% of absent rows without reading an entry. That change was not timed by itself.
