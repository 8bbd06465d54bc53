# Bugs from separate machines and long chaos runs

| How it showed | Cause | Fix |
|---|---|---|
| After a power loss minutes after the format, neither the NameNode nor ZooKeeper started | Neither fsyncs its image or snapshot, and both files were empty | The daemons sync the images, and set aside what does not load. Later rounds of power loss restarted in 21 to 28 s |
| A server with its clock an hour ahead stayed live, and failed every write | It judged each token too old | The coordinator drains it, and Froe's own tokens are retried |
| One such failure remained, with a caller's token | That refusal was permanent during the second before the drain | It is retryable while the owner's clock has jumped |
| In the next round, four writes with a caller's token were refused as `EXPIRED` | The owner expired its ranges' tokens by the wrong clock, and the next owner inherited that horizon. `RangeTokenTest` reproduces it | Tokens expire by the same rate-limited clock as cells (`RetentionClock`) |
| A server that *booted* with its clock a year ahead deleted the unexpired cells of a max-age family (found by the independent check, in simulation) | The rate limit guarded only jumps after a range had opened, and ranges were assigned before the first clock check | The coordinator sends the time that most expected servers have reached, and without it no cell is discarded. Our first fix sent the median of the connected clocks; the check then booted the coordinator's machine first |
| After one write under a clock an hour ahead, each write with a server timestamp replaced the previous version for an hour (same check) | Timestamps never go back, so they stood still | A wrong clock yields to the cluster's time, and timestamps that are ahead advance at half speed |
| After all servers restarted, four requests got NOT_FOUND for an existing table (1 of 17 chaos runs) | From reading the code: the first routes arrived between the table's lookup and the check that the routes were current | The table is looked up again last. It did not recur in 22 runs |
| A paused rack did not heal for 75 s (`--ha --seed 622`), 11 s after two other DataNodes had lost their disks | The rack held the only replica of a log file | Replicas are [restored within seconds](../decisions/datanode-faults.md#one-replica-was-left-for-11-s) |
| A failed DataNode paused healthy ranges for over 1 s in about half of the chaos faults | The slow-sync timeout grew from fault to fault | See [pauses of healthy ranges](../decisions/healthy-range-pauses.md) |

In the rounds with two clusters, the loss of all power was injected one rack after another, within about 2 s. The two earlier rounds cut all machines at once.
