# After a cluster was replaced, an open client reported an existing table as missing

**Found by.** The independent review of the code.

**Symptom.** Every read got `NOT_FOUND` from a new cluster at the same endpoints.

**Cause.** Routes were ordered by term and index alone, so the new servers had no update for the client, which took that as a confirmation.

**Fix.** The client adopts the [cluster ID](server-with-wrong-root.md) of its first answer and sends it with each call. Another cluster refuses these calls with an error that names both IDs, so the client can neither take its routes nor write there. Released clients send no ID, and keep the defect.

**Test.** `ClusterIdTest.clientOfAReplacedClusterReportsThatAndNoMissingTable`.

**Cost.** A program needs a new client after its cluster is replaced.
