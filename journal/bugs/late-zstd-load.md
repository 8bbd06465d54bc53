# A full or hung temporary directory made a read end or block a server

**Found by.** The third independent test of the core.

**Symptom.** A server was ready, took ranges, and exited at its first read of a data file. With a hung disk, the range was unreadable under a `healthy` verdict.

**Cause.** Zstandard's library was unpacked at its first use.

**Fix.** A server loads it before it connects. LZ4 was already loaded then.

**Test.** `NativeLibraryIT`.

**Cost.** Such a server does not start.
