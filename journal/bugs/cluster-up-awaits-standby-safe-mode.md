# `cluster up` waited two minutes for a restarted standby NameNode

**Found by.** The independent check of the [fix for uncommitted edits](standby-applies-uncommitted-edits.md), as a lead; a local HA cluster showed it.

**Symptom.** The cluster served, but the command did not return until the next segment of edits.

**Cause.** A standby loads only finalized segments. After a restart it stays in safe mode for the blocks of files whose deletion is in the open one, and the command waited for every NameNode to leave safe mode.

**Fix.** Only the active NameNode must have left it. A failover loads the open segment, which ends the standby's safe mode.

**Test.** `HdfsMetadataFaultsIT.servesWithAStandbyThatAwaitsDeletedBlocks`.

**Cost.** The command can return before a standby has every block report.
