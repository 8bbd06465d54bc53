# The internal call ReportNode was open to the admin role

**Found by.** The independent stress test.

**Symptom.** An `admin` token could report any node's condition, from which the verdict and `/ready` derive.

**Cause.** `AccessPolicy` listed the verdict service among the admin services.

**Fix.** GetVerdict needs `read`, and every other method of that service needs `node`.

**Test.** `TransportSecurityTest.acceptsNodeReportsOnlyFromNodes`.

**Cost.** None.
