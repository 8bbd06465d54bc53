# `delete --all | tee log` did not ask

**Found by.** The independent test of the command line.

**Symptom.** All rows were removed without a prompt.

**Cause.** Java has a console only if standard output is a terminal too.

**Fix.** The launcher tells whether standard input is a terminal. The prompt goes to standard error, or to `/dev/tty` if that is redirected.

**Test.** `ConfirmationOptionsTest`.

**Cost.** A script that is started from a terminal needs `--yes`.
