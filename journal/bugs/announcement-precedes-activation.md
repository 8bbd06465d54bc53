# Servers miss or leave a new coordinator

**Found by.** Reading the code behind the 2.4 s between an activation and the first change of routes, on 400 servers.

**Symptom and cause.**

- A term announced itself while its parts were still starting. A server that answered at once was refused, and waited for its next retry.
- A server returned to ZooKeeper's coordinator 4 s after an announcement. If its ZooKeeper client had not reconnected by then, that was the lost one.

**Fix.** The announcement follows the activation, and leaves the event thread. A server keeps the announced coordinator for as long as that answers its calls, or until ZooKeeper names another.

**Test.** `SilentRackTest.healsInThreeSecondsAndKeepsTheSuccessorWhileZooKeeperHasNoLeader`, for the second. The first has none: the simulation starts a term in no time.

**Cost.** A server returns to ZooKeeper's coordinator up to 8 s after the announced one's last answer, instead of 4 s after the announcement.
