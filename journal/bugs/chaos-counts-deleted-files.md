# Chaos reported deleted files as lacking replicas

**Found by.** `bin/froe chaos --ha --seed 5052`, on a machine with a load of 120 to 150.

**Symptom.** `REPLICAS_NOT_RESTORED` named three log files of the catalog and ten SSTables. All were created after the disk fault, and the coordinator's own scans logged no deficit.

**Cause.** Inferred, not reproduced. The check lists the blocks, and then the DataNodes' disks, so a file that is deleted in between has no replicas. A snapshot had made the three log files obsolete 3 s before the check ended. If the listings are slow, each one has such files.

**Fix.** A block counts only if a second listing still has it. The limit and the rule for existing files are unchanged.

**Test.** None shows the race. The short chaos run of the full profile uses the check.

**Cost.** One more listing in each check.
