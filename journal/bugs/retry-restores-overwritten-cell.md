# A numbered retry can restore a value that was overwritten at the same timestamp

**Found by.** The review of [the fix for retries](google-retry-applies-twice.md).

**Symptom.** Google's Java, HBase or Node client sets a cell and loses the response. Another client writes the same column and timestamp. The retry then restores the first value. Without an explicit timestamp, Node gives each attempt a new one, so its retry also hides a newer version.

**Cause.** A range remembers its recent deletes, but a blind write does not know whether it replaces a cell.

**Fix.** A range keeps an 8-byte digest of each write without a token, in `RecentWrites`. It is logged with the edit and saved in the token table. A retry whose digest is absent was never applied, and is applied now. `RetriedWrite` compares any other with its row: it succeeds without a change if the row has its effect, and gets `UNKNOWN` if it would replace or restore a value. Node's retries are compared without their timestamps.

Each half alone was rejected by reasoning. The comparison alone refuses every unapplied overwrite at a fixed timestamp, because the older value differs too. The digest alone refuses every write that was applied just before a kill. An earlier review had rejected digests at 27 to 54 bytes each; sorted chunks take 8, because only retries look them up.

`UNKNOWN` remains for a write that was applied and then overwritten. No server can do better: it receives the same requests if the first call was answered, and a second, equal call lost its first attempt. One history forbids the write, and the other requires it.

**Test.** `BigtableServiceTest.doesNotRestoreAnOverwrittenValueForANumberedRetry`, `NumberedRetryTest`, and `RangeTokenTest.refusesOnlyTheMarkedRetryWhoseValueWasOverwritten`, through crashes, moves, splits and compactions.

**Cost.** Reasoned. Each such write is hashed, and takes 8 more bytes in the log, and in memory and data files for the window. Writes of `froe-client` are unchanged. Above about 15,000 such writes per second and server, busy ranges forget their digests, and then refuse retried overwrites at a fixed timestamp. The formats are version 2 of the edit record and version 3 of the token table.
