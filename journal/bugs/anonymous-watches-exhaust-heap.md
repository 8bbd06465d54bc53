# A client without any credential ended a TLS server with health watches

**Found by.** The independent stress test.

**Symptom.** After about 29,500 watches with a service name of 16 KB, the server exited with `OutOfMemoryError`.

**Cause.** A request of up to 16 KiB reserves no memory, and a watch retains its name for good.

**Fix.** A health request may have 256 bytes, also after inflation, and anonymous calls have [a share of their own](anonymous-watches-block-calls.md).

**Test.** `GuardedTransportsTest`, and `TransportSecurityTest.limitsTheOpenCallsOnlyOfAConnectionWithoutARole`.

**Cost.** None: Froe reports the health only of the empty service name.
