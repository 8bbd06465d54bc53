# One call of Google's Java, HBase or Node client counted twice, or restored a deleted value

**Found by.** The independent test of the clients. The docs had described it as a limit.

**Symptom.** When a response was lost, the library retried without a token. One `AddToCell` of 1 gave 2, and a value that another client had deleted between the attempts returned. Every call ended with OK.

**Cause.** A server treated each retry as a new write.

**Fix.** These clients number their attempts in `bigtable-attempt`, but send no ID of the call. So a server can tell that a write may have been applied, and never whether it was. `RetryMarker` marks such a write, and its owner answers `UNKNOWN` instead of applying it in two cases:

- It has an aggregate input or a server timestamp.
- Its row had a delete within `token.window`. That also keeps a retried delete from erasing a write that followed its first attempt. `RecentDeletes` is a part of the token table, so it survives recoveries, moves, splits and compactions.

The Java client returns a cookie from the trailers of its previous attempt. It proves that the client has seen every earlier refusal, so retries after Froe's own `UNAVAILABLE` need no mark.

Three options were rejected. Refusing every numbered retry would fail ordinary writes at each server's death. Remembering a hash of every first attempt costs token memory for each write, and cannot tell two equal calls apart. Looking for the row's tombstones fails once a compaction has removed them.

[A later fix](retry-restores-overwritten-cell.md) does keep such hashes, and narrows the second case. [Python's retries](python-retry-applies-twice.md) need a package on the client's side.

**Test.** `BigtableServiceTest` (`refusesANumberedRetryOnlyIfItsRowHadADelete`, `refusesTheEntriesOfANumberedRetryThatWouldApplyTwice`, `acceptsAnyRetryWhoseClientHasSeenEveryEarlierRefusal`), `RangeTokenTest.refusesAMarkedRetryAfterADeleteOfItsRowUntilTheWindowEnds`, and `GoogleClientsIT.interceptorMakesRetriedWritesApplyOnce`, which expected the doubled sum before.

**Cost.** All by reasoning.

- Availability: the writes above fail with `UNKNOWN` when they are in flight at a server's death, even if their first attempt never arrived, and for Node also after an `UNAVAILABLE`. Minimum and maximum aggregates are refused like sums. Deletes are tracked in 1,500 buckets, so in a range with that many recent deletes most retries are refused, and after a DropRowRange all are. A marked retry waits for its range's replay.
- Format: version 2 of the token table. A compaction keeps a small file for a range whose rows were all deleted within the window.
- Speed: one more pass over the mutation types of each edit, also in a replay.
