# A restore from an outdated copy lost a recovered server's writes, and reported no loss

**Found by.** The independent test of the operator's tools, on real processes.

**Symptom.** After a copy's coordinator had stopped, a server joined, took a range and writes, and crashed before its first flush. An older server recovered the range. `catalog restore --copy` printed `keeps_all_edits: true`, 1,000 of 2,000 rows were gone, and the collector deleted their SSTable. In the simulation, a mirror that has lost its last files does the same without `--copy`.

**Cause.** The restore recognized lost records only by logs and by the directories of servers. This server had left neither. The only trace was a file in the older server's directory, and unreferenced files were kept only after a reported loss.

**Fix.** A data file is *unknown* if the restored catalog neither refers to it nor proves it garbage.

- Every restore moves the unknown files to `lost+found`, because none can prove that the mirror has all its files.
- If only a copy has the last record, each unknown file is a problem.
- Otherwise the restore reads them, and reports those with an epoch that the catalog has not assigned. To report all would make most restores of an intact mirror under load claim a loss. An unreadable one is kept but not reported, since an interrupted flush leaves such files.
- Files that an earlier restore has moved count too.

**Second fix.** That report still rested on files, so a loss that left none, such as a new table, showed `keeps_all_edits: true`. An earlier attempt looked only for lost edits, found a trace in five scenarios, and was not kept. The restore now reports a problem whenever `/mirror` itself lacks the name of the last file: neither a copy nor the mirror's log proves where the catalog ended.

**Test.** `CatalogRestoreTest.reportsAndKeepsTheRecoveredWritesOfAnUnknownServer`, `keepsAnUnreadableUnknownFileAndReportsItOnlyWithoutTheMirror` and `reportsALossOfWhichNoFileRemains`; `ChangeRecoveryTest.continuesAfterACatalogRestoreUnlessThatMayLoseEdits`.

**Cost.** A restore from a current copy prints `keeps_all_edits: false` too, and change readers then get `DATA_LOSS`. A restore from the mirror reads the unknown files in full. They take space until the operator deletes them.

**Limit.** If only the mirror's last files are deleted, and no newer copy is passed, the loss shows only by the files that it left.
