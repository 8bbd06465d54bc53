# The log on HDFS, and its format

## Why HDFS

Measured before the project began, on six DataNodes or bookies on one machine:

| | HDFS | BookKeeper |
|---|---|---|
| 4 KB synced append | 2.0 ms | 1.6 ms |
| Fence, healthy | 0.15-0.6 s | 50 ms |
| Fence with a failed node, default settings | 61-114 s, or never | 50 ms killed, 7.5 s paused |

Data files need a file store anyway, so BookKeeper would be a second system to run. Tuned settings bring HDFS's fence with a failed node down to seconds or less. The wrong first guess was that `hsync` proves three replicas: it succeeds on one. `HdfsFileStoreIT.acknowledgesNothingWithTwoDataNodes` reproduces that with two.

## Framing

A split task starts at any byte offset, so a reader must find the next batch.

- **Scan for a header with a magic number and a checksum.** Rejected without building it: a damaged header looks like payload, so the task would skip that batch silently. Counter density does not catch the loss of a range's last edits.
- **A checksum and an index in every 512-byte chunk** (chosen). It costs 1.6% of the bytes and one copy. Skipped chunks are verified too, and a sealer finds the last batch from the end of the file in two small reads. The per-chunk checksum replaces one per batch, and lets a reader combine replicas that are damaged in different chunks.

## Links instead of deduplication

The first plan let a repeated batch appear in two files. A link that names the predecessor and its acknowledged length makes the sealed log an exact prefix of the appends, and says which files never mattered. A sealer does not wait for those: they are the ones most likely to sit on a dead DataNode.

## Bugs that random faults found

`RandomFaultLogTest` failed 23 of its first 4,000 seeds. None lost a write; sealing failed or never ended.

| Symptom | Cause | Fix |
|---|---|---|
| "The file ends before its recorded length" in the timed fallback | The sealer opened an open file three times, and each replica shows another unacknowledged length | Find the end and copy in one open |
| An unreadable file above the last one | A file whose header sync had failed had lost its only replica | A closed file too short for a link is not read |
| An unreadable tail after a power loss | Lease recovery keeps unsynced bytes and does not sync them | If all replicas answer and are shorter, the longest is the length |
| Sealing never ended | The simulated store made a file unclosable after its DataNodes had restarted, which HDFS does not | Fixed the model |

One more came from reading the code. HDFS restores no replica of an open file, and nothing touched the standby file. If its three DataNodes lost their disks one by one, even days apart, the sealer could not tell it from a lost current file. The standby file is now synced every 5 s.

## Sealing time

The first seal in a fresh cluster took 678 ms, and 326 ms after the coordinator had sealed six small logs of its own (one run each, shared machine at load average 65). The first warm-up seal took 1,291 ms and the later ones about 450 ms, so the cost is class loading in three kinds of process. Starting the read-lease wait at the fence, not after the tail copy, saves that copy's time: 79 ms in the same run.

Not tried: a heartbeat below 200 ms. It would save about 50 ms per seal, and double the NameNode's 2,000 heartbeats per second at 400 nodes.
