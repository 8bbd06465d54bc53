# The drain of a server with early writes waits for the seal

**Symptom.** A server has accepted early writes for a range whose log has no proven end. Its drain does not move that range before the seal.

**Cause.** A move closes the range, a close flushes it, and a recovering range [cannot flush](../decisions/death-before-seal.md).

**Tried.** The coordinator fenced a draining server once only ranges with pending logs remained. In the test the range then moved, the drain completed, and all rows were intact after the seal. It was not kept: the fence ends the server's process, whose restart was no longer drained and so could get ranges just before the operator stops it. That rule would also fence a server whose ranges are in an ordinary replay.

**Open.** A move without a fence needs committed spills, which change the stored format. `admin fence` moves the range without a loss, because the early writes are in that server's log.

**Test.** `UnsealedLogTest.drainsAServerThatHasAcceptedEarlyWrites`, expected to fail.
