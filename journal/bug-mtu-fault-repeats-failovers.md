# A link that dropped only large packets made the NameNodes replace each other

**Found by.** The independent check of the [fix for a broken link](bug-namenodes-replace-each-other.md).

**Symptom.** Three failovers in 135 s, while packets of over 500 bytes were dropped between the NameNode hosts.

**Cause.** The probe connected, but its response never arrived. After 35 s, each restarted standby took that for a hang.

**Fix.** Those 35 s restart whenever the standby reads a new edit from the JournalNodes, which a hung peer cannot write.

**Test.** `ActivePeerProbeTest.takesNoPeerForHungWhileItsEditsArrive`.

**Cost.** A peer that hangs before its first answer is replaced one probe later.
