# Three commands printed data and had no `--json`

**Found by.** A comparison of the manual's promises with each other.

**Symptom.** `query`, `rolling plan` and `settings` refused `--json`, which the manual promises for every command that prints data.

**Cause.** Each had a format of its own.

**Fix.** `query --json` means `--format jsonl`. `rolling plan` prints `{"steps":[[NAME,...],...]}`, and `settings` a list with `key`, `default` and `meaning`.

**Test.** `MainTest.acceptsTheJsonOption`.

**Cost.** None.
