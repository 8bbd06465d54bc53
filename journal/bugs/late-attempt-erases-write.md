# A dead forwarder's delayed delete erased a later write

**Found by.** The independent test of clients.

**Symptom.** A forwarding server lost its network for 5 s. The library repeated its delete through another server, and the program wrote the row again. The first attempt then arrived, 5 s after its forwarder was declared dead, and emptied the row.

**Cause.** Nothing bounded the age of a forwarded write, and it did not name its forwarder. The two attempts had the tokens of different forwarders.

**Fix.** Each attempt expires on the owner's clock, and names its forwarder; the range checks both under its lock. The expiry follows a lease that the client renews by acknowledging HTTP/2 pings. See docs/internals/late-requests.md.

Three smaller designs were rejected by reasoning. The incarnation alone misses a forwarder that HAProxy leaves but nobody fences. The call's deadline alone misses a library that repeats long before it. Wall clocks may differ by seconds. [A later fix](write-follows-closed-connection.md) closed the remaining window of one lease.

**Test.** `LateRequestTest`: `ignoresAttemptOfForwarderThatIsDeclaredDead`, `ignoresAttemptOfForwarderThatHasLostItsClient`, `ignoresWriteOfFroeClientAfterItsTimeout`, and the seeded `keepsEachWriteThatFollowsAnEndedCall`.

**Cost.** Reasoned, not measured. A write on an idle connection takes one more round trip to its client, and one more to an owner that was not written to for a second. A busy connection carries ten pings a second. Each entry has about two more bytes and one more clock reading. A stall of over 0.6 s makes forwarded writes be sent again. The protocol has new fields and `GetClock`, so a new `froe-client` needs new servers.
