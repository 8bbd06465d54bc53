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

Seconds until the heal, with each NameNode response delayed by 500 ms.

| | Before this round's changes to recovery |
|---|---|
| `bench rack`, six servers on four saturated cores | 21.3 |

Of those 21.3 s, the seal took 11 successive calls, the split worker's opening of a file 3, and each of two mirror files 11 or 12. No new log file became usable, because its header's nine calls exceeded the timeout.
