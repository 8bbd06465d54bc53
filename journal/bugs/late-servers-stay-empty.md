# Servers that returned late stayed almost empty

**Found by.** A simulated restart with 80,000 ranges, whose servers returned during a minute.

**Symptom.** The first of 6 servers had 53,336 ranges, and the last three none. With 20 servers, the first had twice the mean. No server was fenced. By its limits, the balancer needed over an hour for the first case.

**Cause.** [The limits of a recovery](first-server-gets-all-ranges.md) grow while ranges wait, so that absent servers block nothing. The balancer then moved 4 ranges of a server in each round of 0.55 s, whatever the imbalance.

**Fix.** That limit is multiplied by each 250 ranges that the destination has fewer, up to the 200 moves of a round. The further moves take any movable range, so that they share one pass over the source. With 18,000 ranges on 6 servers, the fullest fell from 7,665 to 3,660 within a simulated minute. With 80,000 on 20, the 200 moves of a round are the limit: 90 s after that minute, the fullest still had 5,356 against a mean of 4,000, which misses the test's bound of 1.25 times the mean.

More moves in a round would approach the 400 to 1,000 files a second that a NameNode creates, since each move flushes. A simulation of 400 servers with 80,000 ranges had not ended after 3 minutes on loaded cores, so that size has no result.

Slower growth of the limits would keep ranges closed for longer, and was not built.

**Test.** `StaggeredStartTest.spreadsRangesOverServersThatReturnDuringAMinute`, which takes `-Dfroe.scale.servers` and `-Dfroe.scale.ranges`.

**Cost.** Reasoned: up to 1.6% of a server's ranges close at once for a move, and their flushes load the NameNode sooner.

**Open.** `StaggeredStartTest.spreadsTensOfThousandsOfRangesOverServersThatReturnLate` has 30,000 ranges and 30 s, and is expected to fail. With 600 moves in a round it passed. That was not kept: 1,100 moves a second exceed the files that a NameNode creates, which the test's stub servers do not simulate, and servers then refuse writes.
