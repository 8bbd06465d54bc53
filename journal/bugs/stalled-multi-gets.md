# Stalled reads of many keys kept the whole request budget

**Found by.** The independent stress test.

**Symptom.** 41 reads whose client had stopped reading made an idle server refuse other clients' large requests for as long as it was observed.

**Cause.** A reservation ended with its call, and the status of an evicted scan queued behind its unread messages. Evictions ignored reservations.

**Fix.** A stream frees its reservation when it ends. Streams that have stalled for a second are evicted while their requests exceed a quarter of the budget. Adding the requests to the page budget instead would have evicted fast scans.

**Test.** `BigtableServiceTest.freesTheRequestsOfStalledReadsOfManyKeys`.

**Cost.** Such a slow client gets `UNAVAILABLE` earlier, and resumes.
