# A NameNode whose host drops only full-size packets is not replaced

**Found by.** The independent check of the [fix for such a link](bug-mtu-fault-repeats-failovers.md). It also showed before that fix.

**Symptom.** The active NameNode's host dropped its outgoing packets of over 1,400 bytes, and a server then crashed. No range served 75 s later. No loss was seen.

**Cause.** By reading: the standby's probe and the heartbeats fit into smaller packets, so nothing suspects the NameNode. Listings and block locations do not, and their calls time out.

**Open.** No fix was tried. A probe with a response of several packets would find it. Until then, stop that NameNode.

**Test.** `HdfsMetadataFaultsIT.replacesANameNodeWhoseLargeResponsesAreLost`, expected to fail.
