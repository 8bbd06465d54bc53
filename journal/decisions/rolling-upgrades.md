# Rolling upgrades

Both earlier upgrades stopped every process. The nodes that a rolling upgrade stops run the previous
release, so the procedure can use only what 6d95c1a5 already offers. Only its servers stop gracefully. All
other roles just exit, and their peers notice a closed port at once.

## Options

| Option | Verdict |
|---|---|
| Wait for a healthy verdict after each step | It reports a control node after three failed probes, so it is still healthy just after a restart. On 400 hosts it is also rarely healthy |
| A new readiness call on every daemon | A rollback starts daemons that lack it |
| Ask each role for positive evidence, through calls that both releases answer | Chosen: `ReadinessCheck` |
| Both roles of a worker in one step | Halves the steps, but the drain's flushes would lose their DataNodes, and new servers would precede new coordinators |

- A JournalNode that votes is not yet in the NameNode's quorum. The evidence is that its process has accepted an edit.
- A standby NameNode's safe mode ends with one replica of each block, and can last until the next segment of edits. The evidence is each DataNode's last block report, compared with the NameNode's uptime.

## What the runs found

`RollingUpgradeIT` ran on five cores of a busy VM, which its 24 JVMs nearly saturate. Each figure is one run.

| Observation | Cause | Change |
|---|---|---|
| Steps of DataNodes took 16, 30 and 48 s in the three passes | A DataNode that is down for 5 s is evicted, and each eviction doubles its probation. The wait included the readmission | It no longer does, since an evicted DataNode is used while others are down. Steps take 4 to 9 s |
| A request took 5.0 s in the rollback | It took the roles in reverse order, so the coordinator failed over while the balancer was moving ranges to cold servers | A rollback has the same order. Any mix of the releases has to work anyway |
| 4.5 and 4.0 s during the drains of the second and third rack; 3.4 and 2.2 s at 40% of that load | Eight ranges moved at once to the two servers that had just started. Thread dumps showed their network threads linking classes and lambdas | An operator's drain moves only as many ranges at once as the emptiest server has. Those two drains then gave at most 0.9 and 1.3 s in two runs |
| Both coordinators exited | They read the header of a restarted server's log before its first sync, and got an unchecked exception | `BatchReader` throws an `IOException` |
| In one run of three, calls through HAProxy failed for 10 s | A stopping server refuses connections for 5 s, but stays ready. It has no connections, so `leastconn` sent all four attempts to the two stopping servers. gRPC then backed off, and failed each call meanwhile | `roundrobin` with 100 retries. `LoadBalancerIT` has 20 stopping servers. The servers of a step also stop one second apart, so that the clients of one do not reconnect to the next while it closes its port; that race was not observed |

We first blamed the 5.0 s on a range that was closed when the coordinator stopped. The history showed
that its requests waited after it had reopened, on the cold server.

## Not done

- A drained server could leave the load balancer before it stops, with status 404 and HAProxy's `disable-on-404`. Other load balancers would then need no retries. It would not help the upgrade from 6d95c1a5, and under a configuration with `shutdown-sessions` but without that option it would end calls in flight.
- A stopping server always waits out `server.stop-timeout`, because idle streams of its peers stay open.
- No cluster of 400 hosts was restarted. Its plan has 10 steps for control nodes, and 20 each for DataNodes and servers. By estimate, a DataNodes' step takes 90 s, of which the count of replicas takes a minute at 300 TB. A servers' step takes 50 s for 200 moves, four at a time, and 35 s to stop and start. That is about an hour.
