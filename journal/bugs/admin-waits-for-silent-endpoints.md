# Admin commands waited for each silent endpoint in turn

**Found by.** A review of the fix for stopped endpoints.

**Symptom.** With a silent rack at the start of `--endpoint`, an admin command failed after 30 s, although the other servers ran. `admin status` took 10 s for each silent endpoint, and `admin declare-lost` 4 s.

**Cause.** `AdminClient` probed one endpoint at a time, for 2 s. That skips stopped processes quickly, but only 15 silent ones within the timeout. The commands on tables checked that some endpoint listens, also in turn.

**Fix.** After a slow failure, it sends a health check to all other endpoints at once, and continues at the next one that has responded. Servers answer that call themselves, so it adds no load to a slow coordinator. The order stays cyclic, since the fastest server may be one that reaches no coordinator. The check for a listener is concurrent after the first endpoint.

**Test.** `AdminClientTest.reachesARunningEndpointAfterManySilentOnes`, and `TableConnectionTest.findsAListeningEndpointWithoutWaitingForASilentOne`. On real processes, behind 133 silent endpoints, `admin ranges` failed after 34 s before the fix, and now takes 7 s on busy cores. `admin status` takes 12 s.

**Cost.** Reasoned: after a slow failure, one connection to each endpoint, and up to 200 ms after the first response.

**Later.** The commands on tables needed [a further fix](new-client-waits-for-silent-endpoints.md).
