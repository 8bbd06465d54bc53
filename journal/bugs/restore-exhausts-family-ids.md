# A restore after an old NameNode disk used up all family ids

**Found by.** An independent check of `fb10ce79` on separate processes.

**Symptom.** After `namenode.accept-old-disk` and `catalog restore`, no existing table accepted another family.

**Cause.** To exceed the terms that follow an old disk, the restore skipped about 180 restore numbers. Each number also skipped 1,000 of a table's 65,535 family ids.

**Fix.** After an old disk, the family ids skip only the recorded restores, and one more whose record that disk may have lost.

**Test.** `NamespaceRestoreTest.clientFollowsACatalogRestoreFromBeforeTheOldDisk`.

**Cost.** None.
