# Costs in the simulation, and tests at 400 servers

## Problem

On 400 servers a rack healed in 23 s, and no test had noticed. In the simulation a file operation took one round trip of about a millisecond, whereas the HDFS client makes up to six calls for one, and the NameNode took 300 to 650 ms for each. The coordinator's events took no time, and no simulated node sent the reports that flooded its event thread after a power loss.

## Options

| Option | Result |
|---|---|
| Sleep in a fault injector, as `SlowNameNodeTest` does | It counts one call for each operation and none for a close. A mirror file then costs 4 calls instead of 11, and a log file's header never becomes overdue |
| Teach the stub servers the missing calls | Not built. The stubs have no standbys, health rules or replay, and most of the 23 s was in those |
| 400 real servers, with costs that a test enables | Chosen. It needs 0.8 GB of heap, and about 160,000 events for each virtual second |
| Costs in all tests and seeds | Rejected: every existing seed would be another run |

The NameNode is a queue: 16 handlers at 2 ms, and edit syncs of 8 ms that each cover all waiting edits. Without costs it draws no random number and adds no event.

On one machine, `bench rack --namenode-delay` puts a proxy before the NameNode, which needs no privileges.

## Results

Seconds until the heal, with each NameNode response delayed by 500 ms. Each is one run. The simulated ones have 80 servers in 20 racks.

| | `0a955337` | With the new seal, mirror log and client calls (`541e2605`) | With the standbys' own reads (`caa952dc`) | With the overlapped takeover (`c1320d5d`) |
|---|---|---|---|---|
| `bench rack`, six servers on four saturated cores | 21.3 | 7.6 | 4.4 | |
| Its slowest request to a healthy range | 2.1 | 5.6 | 2.6 | |
| Simulated crash of a rack | 14.3 | 3.0 | 1.3 | 1.3 |
| Simulated silent rack with the control roles, whose NameNode returns after 1.5 s | 38.7 | 18.2 | 15.7 | 7.9 |
| Simulated power loss | 56.8 | 25.8 | 21.3 | 15.3 |

The real runs logged each NameNode call, and healthy requests took up to 0.5 to 3.3 s before their fault. Of the first 21.3 s, the seal took 11 successive calls, the split worker's opening of a file 3, and each of two mirror files 11 or 12. No new log file became usable, because its header's calls exceeded the timeout. In the second run, servers waited for new log files: with three racks, a file can lose its quorum with one of them.

## What the model reproduces

| Fault at full size | In the simulation |
|---|---|
| Status queries fill the event thread after a power loss | Yes. With the verdict tracker of 97f906be, its timeout moved to the virtual clock, 400 servers had not returned after 10 s. They take about 5 s otherwise |
| Log files are abandoned as overdue | Yes: 280 at 80 servers, and 1,051 at 400 |
| Healthy servers are fenced, and their stall has logs split whole | No. On `0a955337` no server was fenced and no healthy write waited. The tests only guard against these |
| Seals and assignments wait for series of calls | Yes: 6.1 s until the seal, and 8.2 s more |
| The takeover's calls are serial | Yes: 28 s until the first fence |
| The mirror's cleanup stops the catalog | Not tried on the old code. `MirrorCleanupTest` covers it |

## What failed

The first version counted a range as healed when it had acknowledged a write, and reported 1.3 s instead of 3.0. A recovering range accepts writes before its replay. The tests now also wait for a read.

The aim was a minute for each test. They take 80 to 175 s while four run on four cores. Java samples cover a quarter of that at most; the rest is probably the handover between threads at each blocking call.

## What remains

A crash waits for the rename and the listing of each log. A takeover makes about ten successive calls. After a power loss, the seal takes five more, and the reassignment five.
