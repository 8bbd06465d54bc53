# A slow NameNode stopped the catalog, and its coordinator yielded

**Found by.** The power loss on [400 servers](../measurements/rack-heal-on-400-servers.md), where the successor needed 40 s.

**Symptom.** While each NameNode call took seconds, nothing recovered. The coordinator yielded after 20 s, and again every 20 s of an outage. Each failed takeover also left a log in `/mirror-log`.

**Cause.** The catalog's directory check is two calls, and was valid for 2 s. That dated from a seal which waited out the validity. The rule for a yield did not ask whether others had the same trouble.

**Fix.**

- The check is valid for 20 s. This is safe because no seal waits for it: a successor fences the log on its DataNodes, a deletion waits for the mirror's own check, a publication for the mirror's lease, and `namenode.accept-old-disk` for at least 33 s.
- A coordinator subtracts 40 times the servers' median wait for the file store from the stalls of its log and its mirror (`SharedStalls`). Its own wait for the NameNode counts as a stall, so one that is cut off alone yields as early as before.
- Only the first attempt of a takeover creates the mirror's log early.

**Test.** `SlowTakeoverTest.slowNameNodeOnlySlowsARecovery`, `keepsTheElectionThroughAnOutageOfTheNameNode` and `retriesOfATakeoverCreateNoMirrorLogs`.

**Cost.** Reasoned: a coordinator with its own fault yields later while most servers stall too. After a failed attempt, the first assignment waits for the creation of the mirror's log.

**Limit.** Calls of over 5 s outlast the mirror's lease, so assignments wait for a file of the mirror. At about 5 s the check also begins to lapse between renewals, and from 10 s the catalog stops.
