# The time of `mvn verify` on two cores

The limit is 15 minutes. A run on two cores of a loaded machine, at raised priority, took 11 min 33 s and
20.2 CPU minutes, which leave out the detached cluster of `CommandLineIT`.

| Part | Seconds |
|---|---|
| Compiling with Error Prone, and the unit tests of nine modules | 176 |
| `froe-testing`: compiling, and the simulated tests | 90 |
| `HdfsFileStoreIT` | 71 |
| `RecoveryIT` | 287 |
| `CommandLineIT` | 61 |

Most of the last three is the start of daemons, each of which loads and verifies Hadoop's classes.

| Change | Result |
|---|---|
| Maven without the optimizing compiler | The first part fell from 176 s to 142 s, in a run that also changed the collectors. Kept |
| Unit tests without it | `RackLossTest` rose from 14 to 22 s. Dropped |
| `mvn -T 2` | 151 s for the first part: two cores are already busy. Dropped |
| Test daemons without the bytecode verifier; the HDFS fixture and the integration tests' JVM without the optimizing compiler | `HdfsFileStoreIT` 52 s, `RecoveryIT` 254 s. Kept |

No test was removed or moved to the full profile. With the kept changes, a run at commit `2ca525a`
took 10 min 0 s and 15.5 CPU minutes, in the same way. An earlier one, beside a heavier load, needed
13 min without `CommandLineIT`, for the same CPU time. None was timed on an idle machine.
