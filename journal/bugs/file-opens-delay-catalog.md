# The opens of data files delayed the catalog after a power loss

**Found by** the run of 090aea63 on 400 servers. In the next run the catalog kept syncing, but [reads waited](file-opens-delay-reads.md).

**Symptom.** 35 s after the power returned, the servers began to open the data files of 80,000 ranges and of their standby ranges: over 350,000 `getBlockLocations` calls, with 10,000 to 13,000 queued for 1 to 3 s. The catalog's directory check and new segments timed out, and the coordinator yielded at 65 s. The heal took 116 s; the goal is 60 s.

**Cause.** Opens shared the NameNode's queue and the 3 s timeout with the calls of logs and the catalog, and an open that timed out was sent again.

**Fix.** Clients mark each call that locates the blocks of a data file, and the NameNode queues those between unmarked and background calls. Their timeout follows their own duration, up to 24 s. They use the same Hadoop client as before, so they still fail over with the other calls.

`NameNodeLoad HOST:PORT steady open` with 3,200 threads, `-Dseconds=4`, and a NameNode on one busy core; one run each. The unmarked run has `-DpreviousRelease=true`, which also fetches more reports.

| | Unmarked | Marked |
|---|---|---|
| Directory check: median; slowest 1% | 396; 1,183 ms | 9; 60 ms |
| Heartbeat: median | 351 ms | 12 ms |
| Rename: median | 1,643 ms | 20 ms |
| Opens a second | 6,600 | 4,700, and 8,500 in the next 4 s. An earlier run began with 2,000 |

**Test.** `CallPrioritiesTest` and `NameNodeCallsIT.marksTheOpensOfDataFilesOnly`. `SilentHostGuardTest` covers the growth of a timeout, but no test covers its use for opens.

**Cost.** The opens are as many as before, and get only the capacity that unmarked calls leave. While they saturate the NameNode, background calls get a 24th of the calls. After slow responses, an open can stay on a replaced NameNode for up to 24 s instead of 3 s. The mark is the caller context `froe-open`, which earlier releases ignore.
