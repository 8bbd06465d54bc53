# A restore trusted a superseded state in the mirror's log

**Found by.** An independent check of [the always open log](../decisions/mirror-log.md), on separate processes.

**Symptom.** The log got a state during a stall of the mirror. After the stall, a backup was created and a table deleted. Then `/catalog` and `/mirror` were lost in the same term. `catalog restore` undid both changes, with `keeps_all_edits: true` and no problem, so the operator had no reason to pass `--copy`.

**Cause.** Until a651c4ee, the log was deleted once the mirror had caught up. Now its open file keeps the state. A restore accepts a logged state that is not older than the mirror's last file, which is true of any state if there is no file.

**Fix.** The log's end mark is deleted when the mirror passes the log. Without a file of the mirror or a copy, a restore refuses a logged state unless its records reach such a mark, and names `--copy`.

That deletion runs in the background and can fail, so the mark is no proof. Every restore whose last file is not in `/mirror` [reports a problem](outdated-copy-hides-recovered-server.md). A first fix only warned, and an old `--copy` suppressed its warning.

**Test.** `CatalogRestoreTest.refusesALostMirrorWhoseLogHasASupersededState`.

**Cost.** If the mirror has never had a file, a restore reports that problem although the log is complete.
