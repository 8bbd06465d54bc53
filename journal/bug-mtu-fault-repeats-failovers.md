# A link that drops only large packets makes the NameNodes replace each other

**Found by.** The independent check of the [fix for a broken link](bug-namenodes-replace-each-other.md).

**Symptom.** Four failovers in 220 s, while packets of over 500 bytes were dropped between the NameNode hosts.

**Cause.** The probe connected, but its response never arrived. After 35 s, each restarted standby took that for a hang.

**Fix.** In part. Those 35 s restart while the peer [reports heartbeats](bug-rack-link-keeps-unusable-namenode.md) to a JournalNode, which it cannot handle with its namespace locked. Restarting them at each new edit was not enough: the same link blocks the standby's reading of edits for a minute or more.

**Open.** In a run of 220 s, the restarted standby still reported a hang, 194 s after the first failover. The cause is unknown. If one response gets through, `wasPeerActive` skips the timer. Untried: applying the relayed heartbeats in that case too.

**Test.** `HdfsMetadataFaultsIT.keepsAServingNameNodeWhoseResponsesAreLost` and `ActivePeerProbeTest.takesNoPeerForHungWhileItsEditsArrive`. No test shows the remainder yet.

**Cost.** The start of the fault still causes one failover. Reasoned: a peer that handles heartbeats, but has never answered the standby, is not replaced.
