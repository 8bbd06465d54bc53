# A numbered retry can restore a value that was overwritten at the same timestamp

**Found by.** The review of [the fix for retries](bug-google-retry-applies-twice.md).

**Symptom.** Google's Java, HBase or Node client sets a cell and loses the response. Another client writes the same column and timestamp. The retry then restores the first value. Without an explicit timestamp, Node gives each attempt a new one, so its retry also hides a newer version.

**Cause.** A range remembers its recent deletes, but a blind write does not know whether it replaces a cell.

**Open.** Remembering every written row would fill the buckets, and refuse all ordinary retries. An exact fix reads the row for each retried entry: it acknowledges the retry if its cells are present, and refuses it if one differs. That was designed and not built, because it needs a new blocking step in the path of batches.

`BigtableServiceTest.doesNotRestoreAnOverwrittenValueForANumberedRetry` is expected to fail.
