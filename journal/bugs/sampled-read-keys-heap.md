# Overlong keys of reads got INTERNAL, and were retained until the heap was exhausted

**Found by.** The independent review of the kinds of defects; the status code by the independent test of the clients.

**Symptom.** A read with a key of over 65,535 bytes got `INTERNAL`. After 58 scans with a start key of 8 MiB, the owner exited with `OutOfMemoryError`.

**Cause.** A seek target could not hold the key. The load sampler of each range kept 128 whole keys, outside every budget.

**Fix.** Seek targets truncate row keys and qualifiers, which does not change their position among stored entries, so such reads get their correct result. A range's sample has at most 32 KiB of keys.

**Test.** In `LongKeyTest`, `readsOnEitherSideOfAnOverlongKey` and `limitsTheBytesOfSampledKeys`.

**Cost.** By reasoning, a split by load is less even with keys of over 256 bytes: at 4 KiB the sample has 8 keys.
