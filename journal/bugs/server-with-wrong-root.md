# A server with another `store.root` acknowledged writes that could not be recovered

**Found by.** The independent test of operations.

**Symptom.** The server joined and took half of the ranges. After its restart, their recovery blocked on a missing log directory.

**Cause.** Nothing proved that a server and its coordinator use one file store.

**Fix.** The answer with an incarnation names the coordinator's catalog directory, whose name is random for each term. The server creates its log only if it sees that directory. A cluster ID alone would have accepted a server on an old copy of the root.

The root also has an ID, which `ClusterTransport` compares in every call, and which tells a foreign root (the server exits) from a takeover (it retries). A coordinator formats no empty root while servers hold locks, and yields.

An ID in ZooKeeper was rejected: a new cluster must be able to start on the old ensemble. Two existing clusters with one `zookeeper.root` therefore still compete in one election, but refuse each other's calls.

**Test.** `ClusterIdTest`.

**Cost.** One header in each internal call, and one listing in each takeover; not measured. Protocol version 3. An existing root gets its ID at the first takeover.
