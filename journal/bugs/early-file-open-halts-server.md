# An unchecked exception in the early open of a file halted the server

**Found by.** A review of the code. A test with an injected exception confirmed it; no real trigger is known.

**Symptom.** The owner or the standby of a range exited, although no read needed the file.

**Cause.** The three places that open a file ahead of its reads caught only `IOException`, and their threads halt the process on any other.

**Fix.** They leave every failure to the first read, which fails alone.

**Test.** `EarlyFileOpenTest`.

**Cost.** None.
