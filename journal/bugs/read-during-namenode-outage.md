# Reads of unopened files failed in the first seconds of a NameNode outage

**Found by.** The independent check of request histories.

**Symptom.** One second after the NameNode was killed, a write succeeded, but a scan of a flushed range failed with `UNAVAILABLE`.

**Cause.** A data file was opened by its first read, which needs the block locations.

**Fix.** A flush or compaction opens its output before the commit, and a range that takes over files opens them in the background. A range that arrives during the outage still cannot read its files.

**Test.** `NameNodeOutageTest`.

**Cost.** Reasoned: one NameNode call, and the memory of its block locations, also for a file that is never read.
