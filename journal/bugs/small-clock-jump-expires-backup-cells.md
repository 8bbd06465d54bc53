# A backup lacked unexpired cells after a clock jump of under a minute

**Found by.** A reading of the [fix for larger jumps](backup-records-unconfirmed-time.md); the simulation shows it.

**Symptom.** All clocks were 50 s ahead at a backup's start. After their correction the source table had a cell with a max-age of 30 s, and a later restore did not.

**Cause.** A retention lag of up to a minute was recorded as 0.

**Fix.** A backup records every lag. The part of a jump that the retention time has already followed [stays final](wrong-clocks-on-most-servers.md), as in a compaction.

**Test.** `BackupTest.keepsUnexpiredCellsIfAllClocksAreLessThanAMinuteAheadAtItsStart`.

**Cost.** A backup that starts right after a takeover also restores the cells that expired within the lag.
