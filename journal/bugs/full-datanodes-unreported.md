# DataNodes refused log files, and the verdict named no lack of space

**Found by.** The run on 400 servers, whose disks were a third full and reserved for the rest.

**Symptom.** A server needs a new log file, and the DataNodes have room for a data block of 256 MB, but not for a log file of 464 MB. Its ranges serve nothing. The verdict counted those nodes as having space.

**Cause.** `HdfsStatus` compared the remaining space with `store.data-block-size`. The ratio of free space leaves out reservations and segments.

**Fix.** A DataNode is full if it lacks room for either kind of file. `low_space` also appears below 2 GB for each DataNode. The verdict counts the ranges of a server whose log has been stalled for 5 s as not serving; `admin ranges` and the metrics of ranges still count them as open.

Counting the reservations in the ratio was tried and dropped. A DataNode's report does not tell them from the blocks that its file system keeps for root, which were 59% of one test machine's disk.

**Test.** `VerdictBuilderTest.namesTheLackOfSpaceForALogFile` and `countsRangesOfAServerThatCannotLogAsNotServing`. On separate processes, the verdict now names all three DataNodes as full.

**Cost.** None. The verdict still does not mention the coordinator's failed trial files; it names the stalled logs and the full disks.
