# Bugs from separate machines and long chaos runs

| How it showed | Cause | Fix |
|---|---|---|
| After a power loss minutes after the format, neither the NameNode nor ZooKeeper started | Neither fsyncs its image or snapshot, and both files were empty | The daemons sync the images, and set aside what does not load. Later rounds of power loss restarted in 21 to 28 s |
| A server with its clock an hour ahead stayed live, and failed every write | It judged each token too old | The coordinator drains it, and Froe's own tokens are retried |
| One such failure remained, with a caller's token | That refusal was permanent during the second before the drain | It is retryable while the owner's clock has jumped |
| In the next round, four writes with a caller's token were refused as `EXPIRED` | The owner expired its ranges' tokens by the wrong clock, and the next owner inherited that horizon. `RangeTokenTest` reproduces it | Tokens expire by the same rate-limited clock as cells (`RetentionClock`) |
| After all servers restarted, four requests got NOT_FOUND for an existing table (1 of 17 chaos runs) | From reading the code: the first routes arrived between the table's lookup and the check that the routes were current | The table is looked up again last. It did not recur in 22 runs |
| **Open:** a paused rack did not heal for 75 s (`--ha --seed 622`) | Two other DataNodes had lost their disks 11 s earlier. The sealer logged that no replica of a log file was readable. Either re-replication was too slow, or the harness wrongly counted the fault as covered by P4 | None yet |
| **Open:** a killed DataNode pauses healthy ranges for over 1 s in about half of the chaos faults, though the log alone stalls for 58 ms | Unknown | None yet |

In the rounds with two clusters, the loss of all power was injected one rack after another, within about 2 s. The two earlier rounds cut all machines at once.
