# Coordinators that deposed each other in a cold start

A cold start of 401 servers took 65 s. Both coordinators used all 8 cores, nearly all in user mode, and logged nothing for 2 to 4 s at a time, from the moment at which they began 256 seals. One lost its ZooKeeper session, and the catalog went from term 3 to term 6. The last term, which found the files already closed, had no stall.

## Reproduction
`ControlPlaneScaleIT` had a cold start, but its stubs had no open logs, and HDFS stayed up. All runs below had 400 stubs, coordinators with 1 GB on 8 cores (`node.cpus`), and a safepoint log. Each is one run, with some builds beside it.

| Cold start | Until all ranges serve | Takeovers | Longest safepoint |
|---|---|---|---|
| 380 open logs of 100 bytes; HDFS stays up | 19 s | 1 | 0.33 s |
| Logs of 2 MB; every process restarts | never: both coordinators ran out of heap | 3 begun | 1.68 s |
| The same, with 24 copies at once | 31 s | 1 | 1.27 s |
| The same, and no busy loop | 24 s | 1 | 0.14 s |

A DataNode reserves 266 MB or more for each open log file, which is why six local ones could not hold 400 logs before. The test caps that length.

## Causes
- **A busy loop in Hadoop's client.** Before `recoverLease`, Froe asks each replica for its length. Hadoop's proxy for one block sets `ipc.client.connection.maxidletime` to 0, and the connection's sender thread polls its queue with that timeout, so it spins until the answer comes. A restarted DataNode verifies the whole replica before it answers, so hundreds of threads spun for seconds, and a safepoint had to wait for each of them to get a core. `ReplicaLengthClient` builds the proxy with 100 ms. DataNodes made the same call to their peers in every lease recovery; [the rack's page](rack-loss.md#blind-writes) has that gain.
- **Unbounded copies.** Each of 256 seals copied its tail with buffers of several megabytes. The copies now run on 24 threads. The 401-server run had a 4 GB heap, and there is no collector log to say how much this added there.
- **A deposed coordinator kept sealing,** and each of its `recoverLease` calls cancelled its successor's attempt. It now drops the seals that have not begun. Not measured by itself.

## Wrong guesses
The first guess was collector pauses alone, and the remedy fewer seal threads, which would only have hidden the loop. My first test for the loop used a silent DataNode and failed for another reason: even an empty block token starts a SASL negotiation, before the sender thread exists. An empty token is now left out, which also saves that round trip.

## Limits of one server's assignments

One event assigns the logs of about 20,000 waiting ranges. Ranges without a standby stay unassigned while every server is at one of these limits. A *share* is the number of ranges divided by the number of previous servers that are not draining, and at least 250.

| Limit for one server | At first | Growth for each 10 s of the wait |
|---|---|---|
| Ranges that do not serve yet | 4,000, refilled when 2,000 are free | 4,000 |
| All its ranges | Two shares | Doubling |
| All its ranges, if it arrived during the wait | One share | One share |
| All its ranges, if the mean of the present servers exceeds 4,000 | That mean | 250 |

A standby gets up to 20,000 ranges of one dead server at once.
