# Entries of one MutateRows call for one row were applied out of order

**Found by.** The independent check of the fixes of retries.

**Symptom.** Without a fault, a batch of 10 updates for each of 1,000 rows left earlier values in 17 of 18 runs. Google's API allows that, but its emulator keeps the order. `froe import` was not affected, because it merges the lines of a row.

**Cause.** Each entry was routed and retried by itself, in concurrent requests. [Deferrals](write-follows-closed-connection.md) made that usual.

**Fix.** `RowSequence` keeps the entries of one call and row in one request at a time. The owner applies none behind an entry that may be sent again. This also holds for `froe-client`. Two alternatives were rejected by reasoning: one entry at a time needs a log sync for each, and merged entries lose their own statuses and tokens.

**Test.** `BatchOrderTest`, also with lost messages, a crash and a move.

**Cost.** Reasoned. The sender hashes each row key of a batch. The entries of one row take a round trip and a log sync for each MiB of their heap. In a numbered retry, each entry whose comparison needs a pool thread takes a round trip of its own. The protocol has one new field.
