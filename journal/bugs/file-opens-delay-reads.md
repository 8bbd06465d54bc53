# After a power loss, reads waited minutes for the opens of data files

**Found by.** [A run on 400 servers](../measurements/last-run-on-400-servers.md), after opens got [their own queue](file-opens-delay-catalog.md).

**Symptom.** Servers had opened their 80,000 ranges 66 s after the power-on. After 137 s, 40% of one generator's ranges had still not answered a read. The NameNode had 14,000 calls queued, and answered 2,000 to 4,000 opens a second. At that rate, the 800,000 files of 300 TB and their standbys' opens take 7 minutes or more.

**Cause.** Each open was one NameNode call, and concurrent reads of one file each made their own. A server opened files ahead of their reads one at a time, so one every 7 s behind that queue.

**Fix.** `DataFileLocator` combines a process's opens into Hadoop's `getBatchedListing` calls of up to 100 files, one call at a time. `FileOpenQueue`, which owners and standbys now share, submits 100 files at once. Only closed files with replicas are taken from such a response, since those need no proof that the NameNode is active. Any other file gets the earlier call.

A first version passed its tests and would have failed with Kerberos: Hadoop puts no block tokens in a listing. `ReadableListings` adds them for the caller's own files, and marks the response.

In the next run on 400 servers, the NameNode's queue stayed below 1,800 calls.

**Test.** `NameNodeCallsIT.opensAHundredDataFilesWithOneCall`, `BlockTokenIT`, `DataFileLocatorTest` and `FileOpenQueueTest`. `NameNodeCallsIT.marksTheOpensOfDataFilesOnly` expects the new method. The simulation still opens files one at a time.

**Cost.** Reasoned: an open can wait for the previous call, for at most 1 s. It takes two calls with a NameNode of an earlier release, and for another HDFS user's file.
