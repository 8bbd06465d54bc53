# A replaced NameNode with a hung disk sometimes did not exit

**Found by.** The full test run.

**Symptom.** `HdfsMetadataFaultsIT.replacesANameNodeThatHangsOnItsDisk` timed out. In a repeat, the standby became active, and the other NameNode kept running.

**Cause.** A NameNode reports the active state before it has an epoch. A check in between threw, which ended the threads of `EpochMonitor`. By reading, a peer that hung before the standby's first probe was not replaced either.

**Fix.** The monitor reads the epoch's field, which is negative until then. A peer that was never seen active is replaced after 35 s of timeouts.

**Test.** `EpochMonitorTest` reads the epoch of a journal that has none yet. The test above meets the race only sometimes.

**Cost.** A transition to active that locks the namespace for over 35 s causes another failover.
