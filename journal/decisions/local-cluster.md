# Launching real processes

## No leaked children

Tests pause nodes with SIGSTOP, and their JVM may be killed. A shutdown hook misses SIGKILL, and a
thread in the child that watches its parent does not run in a paused child. `prctl(PDEATHSIG)` needs
native code, and follows the parent's thread. Each child therefore gets a shell that blocks on a pipe
from the launcher, and sends SIGKILL at end of file. `NodeProcessTest` kills a launcher whose child is
paused.

A pid file alone is not enough to find a detached node: pids are reused, and an orphan stays a zombie
where nothing reaps it. A node counts as running only if its command line names its configuration
file.

## Start time

All processes start at once. HDFS with four DataNodes and ZooKeeper served after 7.5 s, with `--ha`
after 14.6 s, and the default cluster of 11 processes after 11.9 s (one run each, on a shared 32-core
machine).

- A DataNode that finds no NameNode sleeps for 5 s, so it first waits for the NameNode's port.
- The NameNode formats in its own JVM, which saves the start of another one. The first attempt
  failed, because the format registers a metrics source that the NameNode registers again.
- A class data sharing archive took `bin/froe read` from 1.85-2.07 s to 1.30-1.36 s on that machine
  under load. Not adopted: JDK 17 needs a training run and a 22 MB file for each kind of command, again
  after every build.

## Racks

Hadoop's mappings see only the IP address, which all local DataNodes share. Each gets a host name of
its own, and a mapping class looks that up. One side effect: the HDFS client compares the favored
addresses with those host names, and so warned for every file that its favored nodes were not chosen.
The logging configuration drops that message.

## Tests without switches in the product

- To kill an owner before its first flush, `RecoveryIT` sets an HDFS name quota on the data directory.
  The range then serves with one pending log, and after the second kill with two.
- To hit the middle of a split, it limits each worker to 200 KB/s and 64 KB tasks.

Pinned to two cores of a loaded machine, `RecoveryIT` took 273 s, `CommandLineIT` 48 s and
`HighAvailabilityIT` 109 s. The last therefore runs only in the full profile.

## Ports

Free ports were first chosen from 12000 to 19679. On machines whose outgoing connections start at
port 16384, a restarted node then found its port taken. The range is now 10000 to 16143.
