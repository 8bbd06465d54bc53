# Servers left the active coordinator for a dead one

**Found by.** An independent check on separate processes.

**Symptom.** ZooKeeper had lost its quorum with the active coordinator's host, and the standby took over without it. After one pause of 9 s, no server connected to that successor again, and nothing recovered until ZooKeeper returned.

**Cause.** After one session timeout without an answer, a server went back to the last endpoint that ZooKeeper had named, and stayed there.

**Fix.** It tries the announced and the elected endpoint in turn while neither answers, until ZooKeeper names another or a later term is announced.

**Test.** `SilentRackTest.serversReturnToAPausedSuccessorThatZooKeeperDoesNotName`.

**Cost.** Reasoned: a server returns up to one session timeout after the pause.

**A missed announcement.** A server that missed the one announcement waited for ZooKeeper, and was fenced after 15 s. A failed announcement is now repeated each second, up to 20 times. A sync of the catalog precedes each repetition, so a coordinator that has not noticed its fence attracts no restarted server. The test is `SilentRackTest.keepsAServerThatMissesTheFirstAnnouncementWhileZooKeeperHasNoLeader`.
