# A DropRowRange with a prefix of 64 KiB was logged, and could never be replayed

**Found by.** The independent test of the storage engine.

**Symptom.** The call got `UNKNOWN`. After the next crash of the owner, its range stayed closed with "malformed edit", and so did the ranges of two other tables.

**Cause.** Nothing checked the length of the prefix. A log record can hold any length, but an entry only 65,535 bytes, so the conversion threw after the append, and again in every replay. That failed the fetch which all ranges of the new owner share.

**Fix.** The API refuses a prefix of over 4 KiB. The encoder truncates the bounds of every range edit to 4,097 bytes, which selects the same rows, and now refuses everything that an entry cannot hold. If applying a logged edit still fails, the server halts instead of serving from memory that differs from its log.

A replay gives such a record of an earlier release its counter and no entry, as its first owner did. Applying it with truncated bounds was rejected: it would delete rows that readers have seen since the call failed. Any other malformed record with a correct checksum keeps only its own range closed.

**Test.** `BigtableServiceTest.refusesADropPrefixThatIsLongerThanARowKey`, `LongKeyTest.keepsTheLongestRowBeforeAnOverlongStartOfADrop`, and in `ReplayTest`, `skipsALoggedDropWhoseStartKeyFitsNoEntry` and `keepsOnlyTheRangeOfAMalformedLastEditClosed`.

**Cost.** A prefix of 4,097 to 65,535 bytes got OK and deleted nothing; it now gets `INVALID_ARGUMENT`. No format changes.
