# A seal makes NameNode calls for each closed file

**Found by.** The run on 400 servers, in which a rack's 671 log files took 15 s to seal.

**Symptom.** With a slow NameNode, the heal time grew with the backlog, although a standby had all but the log's end. With responses of 400 ms, a log of 574 files took 18.8 s to seal.

**Cause.** A seal listed its directory three times, read each descriptor on 32 threads, and opened each closed file on 64. Concurrent seals shared those threads. The cache of listed descriptors expired after 3 s, so a slow seal read them again.

**Fix.** The NameNode returns a directory's entries, descriptors and node addresses in one call, and the seal needs no other. The replica scan and `admin declare-lost` use the same call. See [the decision](../decisions/seal-round-trips.md).

**Tests.** `SealDurationTest`, and `SealCallsIT`, which records the RPCs of the real client.

**Cost.** The message `LogListing`. With a NameNode of an earlier release, a listing takes one more call than before.
