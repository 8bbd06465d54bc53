# A coordinator's takeover makes dozens of successive NameNode calls

**Found by.** The run on 400 servers, in which a takeover took 11.5 s.

**Symptom.** NameNode responses take 400 ms, and the active coordinator is killed. On separate processes, its successor was active after 23.2 s, or 58 round trips. At full size, the takeover also began 2.4 to 7 s after the election.

**Cause.** `CatalogStore.takeOver` made its checks, listings, renames, seal and reads in turn. It shared its thread with the standby's follow, which was waiting for the same lost NameNode and DataNodes.

**Fix.** [The steps overlap](../decisions/takeover-overlap.md), and a follow has its own thread. Together with the shorter seal and the shorter creation of a log file, the same case takes 5.7 s, or 14 round trips.

**Tests.** `SlowNameNodeTest.takesOverWithinTenRoundTrips`, and `SlowTakeoverTest.blockedFollowNeitherDelaysTheTakeoverNorChangesItsCatalog`.

**Cost.** Up to 16 concurrent reads. A takeover that loses the rename leaves one empty directory in `/staging`.
