# DropRowRange of a distant client failed while other clients dropped unrelated prefixes

**Found by.** The independent test of clients.

**Symptom.** Beside 200 to 300 local drops a second, 5 of 6 calls with a round trip of 100 ms got `UNAVAILABLE` at their deadline.

**Cause.** A range remembered 8 drops, and treated the ninth latest as one of every row. The distant caller's confirmation was always older than that.

**Fix.** `WriteOrder` [replaced that list](write-follows-closed-connection.md). A deferred drop reserves its range against later writes, so its next confirmation is recent enough.

**Test.** `LateRequestTest.completesDistantDropBesideDropsOfOtherPrefixes`, which fails without reservations.

**Cost.** That of `WriteOrder`: the writers of a range wait for about one round trip of the distant client.
