# `delete --all | tee log` did not ask

**Found by.** The independent test of the command line.

**Symptom.** All rows were removed without a prompt.

**Cause.** Java has a console only if standard output is a terminal too.

**Fix.** A command asks whenever standard input is a terminal device. The test of this fix found that a terminal has no name in another mount namespace, so a console counts too. The prompt goes to standard error, or to `/dev/tty` if that is redirected.

**Test.** `BackupIT.protectsUndeletesAndPurgesATable`.

**Cost.** A script that is started from a terminal needs `--yes`.
