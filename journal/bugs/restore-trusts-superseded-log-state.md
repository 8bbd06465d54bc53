# A restore trusted a superseded state in the mirror's log

**Found by.** An independent check of [the always open log](../decisions/mirror-log.md), on separate processes.

**Symptom.** The log got a state during a stall of the mirror. After the stall, a backup was created and a table deleted. Then `/catalog` and `/mirror` were lost in the same term. `catalog restore` undid both changes, with `keeps_all_edits: true` and no problem, so the operator had no reason to pass `--copy`.

**Cause.** Until a651c4ee, the log was deleted once the mirror had caught up. Now its open file keeps the state. A restore accepts a logged state that is not older than the mirror's last file, which is true of any state if there is no file.

**Fix.** `MirrorDirectory.loadCatalog` reports a problem that names `--copy` if it uses a logged state and neither the mirror nor a copy has a finished file. `keeps_all_edits` is then false, and unreferenced data files go to `lost+found`, so a repeat with a copy can take them back.

Two other options depend on a deletion in the background, which can fail while the mirror advances: removing the superseded state, and trusting a state whose log has an end mark.

**Test.** `CatalogRestoreTest.reportsALostMirrorWhoseLogHasASupersededState`.

**Cost.** If the mirror has never had a file, a restore reports this problem although the log is complete.
