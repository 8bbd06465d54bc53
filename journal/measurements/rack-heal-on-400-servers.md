# The heal of a rack on 400 servers

## Questions that one machine cannot answer

On 32 cores, a rack of 20 servers shares its processors with the survivors, and a round trip takes microseconds.

1. On 80 servers and 53 DataNodes, the smallest cluster with a rack of 20 and several times as many survivors: what do 20 concurrent seals and their replays wait for? [The earlier run](400-servers.md#what-bounds-the-misses) left 3 s unexplained. This run also rehearses the procedure.
2. On 400 servers, after the changes: how long do a rack's crash, a silent rack with the control roles and a power loss take to heal, and where does that time go? Is a healthy server fenced? What breaks first as the load rises towards 12 million writes/s?
3. On the 80 servers again, between those runs: which waits remain after the first changes?
