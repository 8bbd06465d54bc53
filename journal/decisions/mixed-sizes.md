# Values of mixed sizes

## Problem

Values of 100 bytes to 1 MB (20 KB on average, half random) through Google's client reached 0.85 of HBase's rate, at 1.7 times its CPU. The target is twice its rate and writes per CPU second. We guessed that copies were the cause.

## What happens to a large value

| stage | copies outside the kernel | codec passes | checksums |
|---|---|---|---|
| forwarding server: socket buffer, message array, value, outgoing buffer | 3, and 1 when Netty merges buffers | | |
| owner, request | 2, and the same | | |
| edit, log batch, chunks, HDFS packet | 5 or 6 | LZ4 | Froe's and HDFS's |
| entry, memtable | 2, and the collector's | | |
| standby: feed, spool, run | several; two writes to its disk | compress, decompress, compress | Froe's |
| flush | 2 | Zstandard | Froe's and HDFS's |

## Profile

Three servers and DataNodes on an 8-core VM, from 23 to 46 s of the load; 26,000 samples of async-profiler.

| part | share of CPU |
|---|---|
| DataNodes; half of it is `write` into the page cache | 36% |
| JIT compiler | 13% |
| network threads, for both hops | 13% |
| standbys | 12% |
| collector | 5% |
| parsing, edit and memtable | 4% |
| log: compression, chunks and HDFS client | 6% |
| flush | 2% |

The guess was wrong: no copy in Froe's code has more than 0.7%. A copy runs at several GB/s, and a write has only 20 KB. Removing them needs buffers with shared ownership in the log and the memtable, for a few percent, and was not done. One fault was fixed: a record larger than a log batch was compressed by the thread that syncs, and not beside the previous sync.

**The short runs measured the VM.** The rate rose from 3,300 to 18,400 writes/s over the first 45 s, as the heap and the page cache were touched and the code was compiled. The disk was then full. In cold runs of 15 s Froe had 5,238 writes/s at 1,332 CPU s per million, and HBase 3,333 at 1,322.

On 32 cores with touched memory and a warm-up at a fixed rate, `5e01e436` reached 1.53 and 1.78 times HBase's rate, at 1.26 and 1.06 times its CPU. Those 8 s windows end before most flushes.

## Limits

For each write, Froe sends 30 KB of log and 30 KB of flush to the disks, and up to 20 KB for the standby. HBase sends 60 and 30 KB. Where the disk is the limit, the ratio is therefore at most 1.1 to 1.5.

Twice HBase's figures would need each large value written once: kept in the log file and referred to by the SSTable, and left out of the standby's copy. Logs would then outlive their flushes, which changes trimming, sealing, backups and garbage collection. It is not built.

## Values of 8 bytes to 1 MB

These average 5.8 KB. Three servers and four DataNodes with the log service shared four cores with Google's client. Shares of the cluster's CPU time at e3c878f6, after 65 s of load:

| part | share |
|---|---|
| JIT compilers | 22% |
| network threads, for both hops and the standbys | 14% |
| parsing, digest, edit and memtable | 14% |
| four replicas of the log | 13% |
| standbys | 12% |
| log: compression, chunks and sending | 8% |
| collector | 2% |
| periodic work, control processes and the profiler | 15% |

| change | gain by itself |
|---|---|
| The digest of a write has its own Murmur3 loop. With the servers' JVM options, Guava's incremental hasher was 11% of the forwarding server | 62 to 65 µs for 100 KB instead of 181 to 200, alone on a core |
| Netty chains a large read to an incomplete frame, instead of copying it | 2 to 3% of the servers' samples |
| **The benchmark's servers had run without epoll.** They inherit the class path of Google's client, and Netty refuses a native library that it finds twice. The check is now off | not measured. Earlier figures with `--google-client` probably have this fault |

Together they are within the noise of the [comparison](../measurements/figures-development.md#large-values-before-4fca32fc), where they gained 0 and 14%, and also pay for the fourth replica. A value is copied about 25 times on its way, and no copy has 2% of the servers' samples. HBase's client sends it straight to its owner, which has no standby.

CRC32C as the digest of large values would save another 4%. It was not built: a retry could then miss the digest that its first attempt stored before the upgrade.
