# Network and standby faults

Chaos had no network fault and never aimed at a standby. The random simulation had no flapping host and no
slow scratch disk, and its degraded links spared the calls to HDFS. It also repaired slow disks and faulty
standbys before it checked the heal time.

## Injecting network faults

| Option | Verdict |
|---|---|
| `tc` or `nft` on the loopback, by port | Rejected. It changes what other programs share, and an outgoing connection has no known port |
| A TCP proxy | Rejected. Its kernel still answers, so it cannot silence a host or lose a packet |
| Namespaces that are linked to the machine's own | Rejected. They need root, and a killed run leaves routes behind |
| Chaos restarts itself in a private namespace, and routes between one namespace for each host | Chosen. Everything ends with the process |

- Our kernels have no netem. For a delay, the host's packets share a rate limiter with circulating datagrams of 1 ms each. With 100 of them, pings took 68 to 152 ms.
- Point-to-point addresses worked on one machine and not on the next. A new namespace inherits `arp_ignore`, and ARP then got no answer. Each link now has a subnet.
- A short run with a duration injected one of its three faults. `--min-faults` makes the CI run independent of the machine's speed.

## Bugs found

Each broke P4. No history had a wrong value.

| How it showed | Cause | Fix |
|---|---|---|
| `--ha`: six ranges stayed closed for good, with "21.log is missing" | During a partition, a replaced NameNode reported the file's creation as done, most likely from its retry cache. The header's sync timed out, and the writer went on to file 22 on the new NameNode | The writer confirms a file with a logged write before it skips its number. A missing one is created empty. Reusing the number would be unsafe: the abandoned attempt leaves a prefix copy of length 0 |
| A host was cut off from two of three peers, and its stalled server was not fenced for 89 s | Every trial file of the coordinator went through that host's DataNode and failed, so the stall counted as the file store's | The trial avoids the hosts of stalled servers. The same partition then healed |
| A healthy server was fenced after 8 s | One of four DataNodes was in probation, and a link between two others was broken. Every new file had those three | An evicted node ranks above a suspect, and the header's timeout doubles only every second attempt |
| Simulation, 21 of 1,160 seeds: mostly no write until the repair | Avoiding a whole failed pipeline either alternates between two bad ones, or returns to the only node of a rack. The model also lacked the DataNodes' disk reports | [The fewest nodes that explain all failures](healthy-range-pauses.md#from-seconds-towards-half-a-second) are avoided |
| Simulation, 9 of 4,000 seeds: ranges recovering until the repair | The new owner's scratch disk was stalled, and its calls cannot be interrupted | It reports the stall. After 5 s it gets no ranges, and after about 18 s it is fenced if a recovered range needs the disk |

The first version of the last fix missed a disk with 400 ms for each call, because a fast deletion or write-back ended
the series of slow calls. Each kind of call now has its own series. We rejected a server that exits by itself:
after a rack's loss, many busy disks could end many servers at once.

A fourth of the seeds check the heal time before the repair. After the fixes, two series of 5,000 and 1,000 new seeds passed.

## Runs

On 8-core VMs, and the last two on 4 cores.

| Faults | Seed | Count | Longest heal |
|---|---|---|---|
| Standbys | 703 | 24 | 5.7 s |
| Standbys, four with the loss of two disks | 712 | 26 | 21 s |
| Network and slow disks, `--ha` | 704 | 23 | 9.2 s |
| The same, `--datanodes 4` | 705 | 20 | 9.4 s |
| Network, `--ha --servers 3`, before the first fix; after it | 708 | 19; 30 | never; 19 s |
| Partitions and slow disks, `--datanodes 4`, before the second fix; after it | 713 | 20; 17 | 89 s; 34 s |

## Open

- A broken link between two DataNodes shows in no ping, so a log finds a working pipeline by trial. With four DataNodes, healthy ranges paused for up to 4.2 s, and one more server was fenced. The simulation has no links between DataNodes. With segments, only a marker's write crosses such a link: in one run of 40 s with two servers, no range paused for over 0.3 s, 11 new files were abandoned, and no server was fenced.
- Of two servers, one had a delay of 676 ms, and the other was fenced for the broken link: one seed in 3,000. Since `bd44ba9a` the one that is slow to report is evicted.
