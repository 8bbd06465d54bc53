# A link that drops only large packets makes the NameNodes replace each other

**Found by.** The independent check of the [fix for a broken link](bug-namenodes-replace-each-other.md).

**Symptom.** Three failovers in 135 s, while packets of over 500 bytes were dropped between the NameNode hosts.

**Cause.** The probe connected, but its response never arrived. After 35 s, each restarted standby took that for a hang.

**Fix.** In part. Those 35 s restart whenever the standby reads a new edit from the JournalNodes, which a hung peer cannot write.

**Open.** The same fault still caused three failovers in 290 s, while the ranges kept serving. A second independent test found that the same link blocks the standby's reading of edits for 60 s. Untried: restarting the timer while the peer [reports heartbeats](bug-rack-link-keeps-unusable-namenode.md) to the JournalNodes.

**Test.** `ActivePeerProbeTest.takesNoPeerForHungWhileItsEditsArrive`. No test shows the remainder yet.

**Cost.** A peer that hangs before its first answer is replaced one probe later.
