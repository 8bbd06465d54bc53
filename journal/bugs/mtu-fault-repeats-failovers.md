# A link that drops only large packets makes the NameNodes replace each other

**Found by.** The independent check of the [fix for a broken link](namenodes-replace-each-other.md).

**Symptom.** Four failovers in 220 s, while packets of over 500 bytes were dropped between the NameNode hosts.

**Cause.** The probe connected, but its response never arrived. After 35 s, each restarted standby took that for a hang. If one response had got through, the next timeout counted at once.

**Fix.** A timeout is no evidence while the peer [reports heartbeats](rack-link-keeps-unusable-namenode.md) to a JournalNode, which it cannot handle with its namespace locked. One exception is the call that awaits a sync, because a stalled edit log does not block heartbeats. The other is a peer that has just answered six probes in succession. The independent check showed why: without that, a NameNode whose host dropped all its large packets was never replaced, and a server's crash did not heal.

Two earlier attempts were not enough. Restarting the 35 s at each new edit failed, because the same link blocks the standby's reading of edits for a minute or more. Restarting them at each heartbeat report left the second cause: a standby reported a hang 194 s after the first failover.

**Test.** `HdfsMetadataFaultsIT.keepsAServingNameNodeWhoseResponsesAreLost`, and `ActivePeerProbeTest` (`takesNoPeerForHungWhileItsEditsArrive`, `reportsNoHangAfterOneResponseWhileThePeerHandlesHeartbeats`, `reportsAHangDespiteHeartbeatsOnlyAfterSuccessiveResponses`).

**Cost.** The start of the fault causes one failover. Reasoned: a peer that handles heartbeats, but has never answered the standby, is not replaced.
