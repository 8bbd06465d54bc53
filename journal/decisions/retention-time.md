# The retention time

## Problem

Each range limited how fast its discard time followed the wall clock, but began at the wall clock. With all clocks a year ahead for 30 s, any new assignment emptied a 30-day table. Clocks that jumped 5 s apart caused such assignments by themselves, since the first server was drained. `RetentionTimeTest` found two more ways, without any assignment: a change of the rule, and a time-range delete under a union rule. Both record a time by which expiry is final. All its cases fail on 0.1.0.

## Options

| option | verdict |
|---|---|
| One limited clock for each process | A restart still skips to the wrong time |
| Believe a jump that lasts an hour | A wrong time source can last a weekend |
| Reads use the limited time too | After each outage, reads would return expired cells although all clocks are right |
| **The coordinator keeps the limited time in the catalog, and servers start from it** | Chosen: one small record every 10 s |

After a restart of everything, nothing tells an outage from a jump. The lag costs no disk space, because nothing was written during the outage either. File ages had to move to the same time: otherwise no file would have been old enough for a full compaction until the lag had ended.

A rule change during a lag has no right time. The clock may delete everything, and the retention time may bring expired cells back. So it is refused beyond an hour, and `admin accept-time` settles it. A time-range delete is on the data path and cannot wait for days. It records the bounded time, so under an intersection rule it can uncover a version that expired within the lag.

## A bug in the first version

Accepting a recorded time also reset the clock's allowance, and the coordinator did that five times per second. Its retention time stood still, and every test passed, because they all checked that nothing is discarded *early*. The expiry test of backups found it. `RetentionTimeTest` now checks that the time catches up.
