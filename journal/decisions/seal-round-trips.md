# A seal takes a rename and one listing

## Problem

On 400 servers, a rack's 20 seals ended 0.7 to 2.5 s after the crash, and with a slow NameNode after 15 s. A trace of the real client showed 11 successive NameNode calls, two of them once for each file, on threads that all seals shared. A seal also read the link of each closed file from a DataNode, and the end of the last file from three fixed replicas, so it waited for the slowest of many hosts.

## Changes

| Change | Gain by itself |
|---|---|
| The NameNode returns entries, descriptors and node addresses as one computed attribute of the directory | `SealDurationTest`: 2 round trips instead of 9 for 20 files, and of 56 for 500. The replica scan makes one call for each log instead of one for each segment |
| A closed segment's descriptor repeats its header and link, in about 120 bytes | A log's seal sends requests for 2 files instead of 40 |
| Any three replicas prove the tail, and a late proof replaces a copy that has begun | A replica that stalls after its fence costs nothing. It cost 300 ms and a copy, which has seven successive NameNode calls |
| A closed segment's tail stays in place | No copy for a writer that has closed its log |
| The read lease counts from the fence's responses | The two reads of headers and links are off the critical path |
| A fence request holds no thread, and up to 1,024 seals run at once | Not measured by itself. With the listing, 400 simulated seals beside a silent node take one round trip after their renames |
| `declare-lost` reads the registry concurrently, and each declaration once | Not measured |

With NameNode responses of 400 ms on real processes, a log of 574 files was sealed 18.8 s after the suspicion, and healed in 23.9 s. Now one of 617 files is sealed after 0.93 s, and heals in 1.3 s. Each is one run on three cores; the second also has the rename in one call, and the faster mirror.

The rules of models A, C and L are unchanged: the listing follows the rename, a length is read after the fence, and a tail stays in place only on three nodes that have noted it.

## Options that were not built

- **Concurrent calls for all descriptors.** A rack needs 800 threads, and adds 800 calls when the NameNode is slowest.
- **An extension protocol for the listing.** It needs its own failover and retries. An attribute has HDFS's, and an earlier NameNode refuses it cleanly.
- **A fence before the rename.** A listing after the rename is still needed, so it hides at most one round trip behind the read lease, and a live writer would start new files meanwhile.
- **A rename before the fencing record is durable.** It saves one catalog sync, and lets a replaced coordinator stop healthy servers.
- **Leaving closed files out of the recorded seal.** The catalog's record would no longer prove that the log is whole.

## Cost

The seal no longer notices that a closed segment has no readable replica. It never read more than the first kilobyte. The split task that needs the file reports it, and a range whose standby has those edits opens.

## What still stands in the way

- The read lease of 220 ms, after one catalog sync, two NameNode calls and the fence.
- If a replica is dead and another lacks the last sync, the tail is copied, in about seven more calls.
- A closed file that is an HDFS file, such as a repaired segment, adds two successive calls.
