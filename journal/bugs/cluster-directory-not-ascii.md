# A cluster in a directory with a space or a non-ASCII letter failed, and wrote outside it

**Found by.** The independent test of the command line.

**Symptom.** `cluster up --dir "My Projects"` failed, and left `My%20Projects` beside it. So did `zürich`.

**Cause.** The DataNode got its directory as a URI, and does not decode its escapes. `zoo.cfg` was written in UTF-8, and ZooKeeper reads ISO 8859-1.

**Fix.** The DataNode gets a plain path, and `zoo.cfg` has Unicode escapes. HDFS has no escape for a comma or `${`, so its daemons refuse such a `node.directory` by name.

**Test.** The cluster of `HdfsMetadataFaultsIT` runs in such a directory.

**Cost.** None.
