# Two coordinators fence each other while ZooKeeper hangs

**Found by.** An independent check of the takeover that does not wait for ZooKeeper (f21d4af7).

**Symptom.** The link between the coordinators' hosts is silent, and ZooKeeper hangs while its host answers. The coordinators fenced each other every 0.6 s until their ZooKeeper clients timed out: 4 takeovers by default, and 12 to 14 with `lock.session-timeout=20s`. No write was lost.

**Cause.** The standby elects itself without deposing the owner of the leader's node, so both are elected. A fenced coordinator took over again after 500 ms with a session, and its view of the session is cached.

**Fix.** After an active term, a coordinator that is still elected waits for `LockService.refreshElection`: a whole run of the election that began after the fence. Without an answer it takes over after the session timeout plus 30 s. Its successor has no session by then, and so does not answer with a takeover. Waiting without a timeout would leave no active coordinator if the successor failed during the hang.

**Test.** `SilentRackTest.fencedCoordinatorDefersItsTakeoverWhileZooKeeperHangs` and `CuratorLockServiceTest.refreshesTheElectionOnlyWhenZooKeeperAnswers`. With real processes, a fault of 15 s now causes one takeover.

**Cost.** A hang of over 34 s with the broken link causes a second takeover, even if the successor is healthy. If the successor fails during the hang, its replacement takes up to 34 s instead of 0.5 s.

## Two unfinished takeovers

A failed takeover is retried without a refresh, because it must not wait for ZooKeeper's own election after the loss of a rack. So two coordinators could still abort each other's takeovers. A retry now stops before its rename if the catalog's directory is neither the source nor the target of its last one, and then waits like a fenced coordinator. This takes no further NameNode call. Test: `SilentRackTest.takeoversDoNotAbortEachOtherWhileZooKeeperHangs`.

## A leader that was silent only briefly

On 400 servers, a control host lost half of its processors' time, and the coordinators fenced each other twice after the first failover. The simulation shows one cause: the leader returned before the standby had entered itself in ZooKeeper, still owned the node, and took over again, on the starved host.

A fenced coordinator that still owns the node now yields it for one session timeout, and the successor acquires it without another takeover. Test: `SilentRackTest.brieflySilentCoordinatorLeavesTheElectionToItsSuccessor`. Reasoned cost: a successor that fails within about a second of its takeover is replaced after 5 s instead of 0.5 s.

**Not covered.** The first failover remains: a host that answers no probe for a second cannot be told from a lost one. The refresh reads without `sync`, so a ZooKeeper follower that has lost its leader can confirm an outdated owner until it notices that.
