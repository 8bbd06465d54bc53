# A deferred delete of a crashed `froe-client` erased a later write

**Found by.** An independent check of the write admission, by reading, and then in the simulation. No release had it.

**Symptom.** A delete of `froe-client` waited for another write's reservation. Its resend was 3 s in transit, and its process crashed. A write that another client made 2 s after the crash was erased, although the guarantees limit that to 750 ms.

**Cause.** The owner counted the caller of a deferred write as waiting from the resend's arrival, so that it would pass any slow link. An arrival says nothing about the sender.

**Fix.** Each attempt counts from its sending, or from its last deferral if that is later. A slow link passes under the write's reservation, as for every other client.

**Test.** `BusyRowTest.ignoresDeferredDeleteOfACrashedFroeClientAfterItsSuccessorsWrite`, and for progress `completesDeleteOfADistantFroeClientBesideOtherWrites`.

**Cost.** Reasoned. Beside conflicting writes, a `froe-client` with a round trip of over 750 ms needs three attempts instead of two, and those writes wait for the third. Above 4 s, the longest renewal of a reservation, it passes only when they pause, as in 6d95c1a5.
