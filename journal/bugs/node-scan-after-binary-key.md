# A binary key that a filter removed broke a scan of Google's Node client

**Found by.** The independent test of the clients, by reading; shown on real processes.

**Symptom.** A filter selected four rows with text keys, and removed 60,000 with keys such as `a\x8000001`. The client threw "A row key must be strictly increasing" at `aé`.

**Cause.** A page that ends in a removed row reports its key as `last_scanned_row_key`. The client decodes that as UTF-8, and the replacement character sorts after `é`. By its source, a scan that resumes from such a key would skip the rows before it.

**Fix.** `ScannedKeyFilter` sends that client an empty response instead of a key that is not UTF-8.

**Test.** `BigtableServiceTest.sendsNoBinaryScannedKeyToTheNodeClient`.

**Cost.** Reasoned: a resumed scan of that client examines the removed rows with binary keys again.
